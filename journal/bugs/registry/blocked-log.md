# A blocked or closed log stopped workers, the gateway and the registry

**Found by** independent testers (models). After Ctrl-S on its terminal, a worker renewed its lease for ever, and a gateway saved 1,085 of
3,000 images. After the readers of the registry's log pipes had exited, each etcd member died of SIGPIPE at its next warning. A receiver
had the same code, and its test fails without the fix too.

**Cause.** Every process wrote its records synchronously, and etcd and the slots inherited the descriptor.

**Fix.** `configure_logging` replaces `sys.stderr` with a `LogStream`, whose own thread writes a queue of at most 8 MiB. What does not fit or
cannot be written is dropped, and a `log_dropped` record gives the byte count. The output of etcd and of the slots reaches the stream through pipes.

**Rejected.** `O_NONBLOCK` has no effect on a file, and would change the terminal for other processes. A plain `QueueHandler` loses the last
records at SIGKILL, and the history checker needs `commit_started` before the commit. A caller therefore still waits for its record, for at most
0.1 s (1 s in a worker), and not at all while the log lags.

**Cost.** One thread switch for each record. A processor's standard error is a pipe, and its output appears by whole lines. An exit waits up to 2 s for a blocked log.

**Tests.** `tests/faults/test_blocked_logs.py` and `tests/unit/test_log_stream.py`.
