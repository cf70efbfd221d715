# An outage of the detector's link lost its queued images

**Found by** an independent tester (a model).

**Symptom.** An outage of 15 s cost 151 of 200 images. A libzmq socket beside the gateway got all of them.

**Cause.** TCP keepalive closed the connection after 12 s, and a PUSH socket destroys the queue of a peer that disconnects.

**Fix.** The gateway probes the link but never gives it up, and waits for buffer space while the backlog arrives. Keeping the
connection alone saved 26 of 400 images: [gateway-connections.md](../../decisions/gateway-connections.md#an-outage-of-the-detectors-link).

**Cost.** The connection to a detector that returns under another address never ends.

**Tests.**

- `tests/unit/gateway/test_source.py::test_link_outage_is_logged_and_costs_no_queued_message`
- `tests/integration/test_gateway_writer.py::test_backlog_of_a_link_outage_is_saved_whole_though_it_exceeds_the_buffer`
