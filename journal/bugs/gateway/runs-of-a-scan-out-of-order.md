# The runs of a JUNGFRAU scan were named and listed out of order

**Symptom.** The runs `NAME`, `NAME.2` and so on of a scan with restarted numbers held the acquisitions 0, 7, 2, 5, 9 and so on. Nothing else identified them, so a raster scan's map was permuted.

**Rule broken.** Record facts; do not infer them. The order was in no metadata, and users had to infer it from a race: acquisitions that had waited were released together, and their writers took grants and bound them concurrently.
The matcher also opened a complete acquisition before an earlier one that awaited a port.

**Fix.** The tracker hands a series to its writer after the earlier ones of its ports, and records `acquisition_index` and `acquisition_time`. `CreationTurn` serializes the taking of the grants and the sending of the bindings.

The first version stored the descriptors concurrently, and its test failed in CI: the registry binds a grant by itself when a receiver lists its descriptor, so a later run could get an earlier suffix.
A delay of 3 s in the fourth writer reproduced that. The descriptors are now stored in turn too. The cost of that to the number of runs a second was not measured.

| Considered | Why not |
|---|---|
| Open the acquisitions in order | The later ones would wait in the readers, whose queues hold less than a second at full rate. The gateway's buffer is much larger |
| Start each writer when the previous one has its run | The pool looks every 25 ms, which would limit a scan to 40 runs a second |

**Tests.** `tests/integration/test_gateway_sls.py::test_runs_of_a_scan_are_named_and_listed_in_the_order_of_their_acquisitions` and
`tests/unit/gateway/test_sls_evidence.py::test_acquisition_that_awaits_a_port_is_announced_before_the_later_ones`.
