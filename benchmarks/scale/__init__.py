"""What grows with receivers, workers, readers, frames and runs. docs/scale.md has the commands and figures."""
