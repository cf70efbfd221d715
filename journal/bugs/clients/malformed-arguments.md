# Malformed arguments were stored, or raised the wrong errors

**Found by** an independent tester (a model). An object array's pointers were saved as a frame. `read_frame(numpy.uint8(255))` returned None for a saved frame. Metadata of 985 levels
broke `run list` and `run delete`. Other arguments raised `TypeError` or `ProtocolError`, and `commit(timeout=inf)` hung.

**Cause.** The buffer's format, the types of numbers and the depth of metadata were not checked. `255 + 1` wrapped around. The coordinator
answered a field that did not decode with `ProtocolError`.

**Fix.** Buffers of objects are refused. Integers and timeouts are converted where they enter. A request that passes its checksum and does
not decode is an `InvalidRequestError`. Metadata has at most 200 levels, and is decoded on first use, so a stored deeper run can be deleted.

A suspicion was confirmed too: `claim_wedge(timeout=100, request_key=...)` returned after 60 s, because it took the end of one parked
request for a cancellation. The client now records cancellations.

**Tests.** `tests/integration/test_client_arguments.py`.
