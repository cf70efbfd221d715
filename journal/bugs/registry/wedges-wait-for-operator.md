# Three kinds of wedge with saved frames wait for an operator

**Found by** an independent tester (a model), from the exceptions that the guarantees state. All three waits remain. In each, the
registry sees two histories as one, and the action that is right for the first breaks a stronger promise in the second.

**A crashed partition.** A plain `finish` does not release the short last wedge. The sender may be restarted with higher frames, which
a fixed count would refuse for good, and a wedge that was granted short cannot grow once it has a result. Considered: taking a finish
from a client that is no sender as the end of the acquisition. A control program, and a sender's script that runs `run finish` after its own
share, are such clients, and the manual promises both the wait. Status advised a plain `run finish`, which did nothing. It now names
`--stopped-early` or `--frame-count N`, and fails `status --check`.

**A dead sender, one receiver down, and another just restarted.** A frame may have been acknowledged by those two after their last
inventories, and the restarted one may have an older disk. An older disk is a valid earlier state, so nothing on it shows that, and
the only other witnesses are the dead sender and the receiver that is down. What could be narrowed was: a restart no longer blocks on a
frame whose only copy the restarted receiver itself holds. Status names the receiver, `drain --dead`, and now `run finish --force`,
which needs no retirement and marks the count as uncertain.

**A result that has lost both copies.** A reader may have had it, and processors need not be deterministic, so a second computation
could be a second result for one wedge. Considered, not built: granting the wedge again and accepting only the same checksum. It
would loop for any program whose output has a time or a path, and needs a lease on a completed, possibly packed wedge. Status is
critical, the run is not complete, and `run reprocess` works.

**Tests.** `tests/unit/registry/test_operator_waits.py` has the first two conflicts, the command for the third, and an expected failure
for each wait. `test_finish_evidence.py` runs the other commands.

**Later.** The short last wedge of a crashed partition is now granted under [a provisional count](../../decisions/declared-counts.md). The other two waits are stated in [the guarantees](../../../docs/guarantees.md), and their tests require the refusal. No test of that file is expected to fail.
