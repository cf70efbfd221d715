# No wedge completed over a path that dropped only large packets

**Found by** an independent tester (a model). Standbys could have relayed, but each new direct connection answered a small `Ping`, won, and blocked at its first large message.

**Fix.** A probe along the path of the present route carries 10 KiB of padding, which the `Pong` repeats. Padding every probe was
rejected, because thousands of joining workers would send it to every node.

**Test.** `tests/unit/rpc/test_control_channel.py::test_path_that_drops_large_packets_gives_way_to_a_relay`.
