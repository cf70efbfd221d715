"""Messages, codec, placement and checksums. No module here performs I/O."""
