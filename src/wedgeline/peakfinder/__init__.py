"""The built-in hit finder, `--processor peakfinder`. `search_kernel` defines a peak, and `processor` a hit."""
