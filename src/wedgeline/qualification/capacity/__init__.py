"""`wedgeline qualify capacity`: the highest frame rate that a running cluster holds, and what limits it."""
