# One blocked `--attach` file cost later series every attachment

**Found by** an independent tester (a model). It was suspected from the code.

**Cause.** One thread read all files, and a series got all or none.

**Fix.** Each file has its own thread, and a run lacks only the file that blocks.

**Tests.** `tests/integration/test_gateway_continuations.py::test_blocked_attachment_file_does_not_block_another`.
