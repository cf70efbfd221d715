"""The parts of a sender that touch every byte. They are compiled at run time, and never take the GIL.

A sending program has 0.9 ms for each frame of 9 MB, and each handover of the GIL costs about 0.1 ms of that. See
journal/decisions/native-sender.md. `formats.kernels.builder` explains how to read a function that generates code.
"""
