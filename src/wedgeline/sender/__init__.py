"""The frame writer: a state machine without I/O (`core`), what runs it (`driver`), and what users call (`api`)."""
