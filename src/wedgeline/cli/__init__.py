"""The wedgeline command."""
