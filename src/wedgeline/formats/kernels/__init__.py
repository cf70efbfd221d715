"""Vector loops that LLVM compiles in each process, for that process's CPU. `compiler` has the rules."""
