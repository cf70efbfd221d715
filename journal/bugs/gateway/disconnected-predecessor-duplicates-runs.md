# Two gateways processed each acquisition twice if the first had no connection to the registry

**Found by** an independent tester (a model): after a cut link, 70 of 100 frames were processed in two runs, and all were `ok`.

**Cause.** Only the successor looked for duplicates, and only among the gateways that were connected when it started.

**Fix.** The registry binds every run of a gateway, so it compares each with the latest 10,000, and pauses the later of two duplicates (`registry/runs/recent_acquisitions.py`). The tester's two cases then had 0 of 90 and 0 of 145 frames processed twice.
Treating disconnected gateways as predecessors was rejected: each restart after a kill would delay runs by 10 s, and a gateway that never returns has its runs bound without its successor's knowledge.

**Cost.** The frames are still stored twice. The first JUNGFRAU run of a new coordinator decodes the metadata of up to 10,000 runs.
The check omitted the acquisition during which a gateway starts, and needed the two hosts' clocks to agree within 2 s. [Both are fixed](duplicates-were-found-by-clocks.md).

**Tests.** `test_later_run_of_an_acquisition_that_two_gateways_have_stored_is_paused` and `test_acquisitions_of_one_gateway_are_no_duplicates`.
