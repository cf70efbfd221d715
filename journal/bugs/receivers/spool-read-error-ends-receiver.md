# A read error of a spool file ended the receiver with SIGBUS

**Found by** a reviewer (a model), by reading. Nobody has seen it on a real disk.

**Cause.** A whole spool file was mapped as the buffer of its entry. If the kernel had evicted a page and the disk failed to read it, the checksum touched that page.

**Fix.** The payload is read into a pooled buffer with `preadv`, so the error fails only that write, and the peer uses another receiver.

Private memory would have avoided a wait, but is unbounded. Populating the mapping first only narrows the window, because its pages can be evicted again.

**Cost.** A spooled payload is copied once more, and waits for its pool. Payloads above half of the pool are read and written one at a time.
An uploader hears of the disk's progress during that wait, so that it does not send a third copy.

**Test.** `test_spool_file_that_cannot_be_read_fails_only_its_write`. It truncates the file instead of failing the disk.
