# Rejoining registry nodes copied a corrupt leader's database

An independent tester (a model) flipped one bit in the database with the longest log. That member became the leader, and each node
that rejoined gave up its intact database for the leader's snapshot. Two corrupt members were never replaced, because a guard acted only
if it alone was corrupt. After one more restart all three were corrupt, and a run was unavailable.

Now a guard verifies the leader's records just before it sets its log aside. If they are corrupt, it transfers leadership to a voter that it has
verified. If there is none, it keeps its log, waits and says why. A node with no log, or whose log is kept after a recovery, joins anyway.
A corrupt leader also resigns when its own guard notices, because etcd sends snapshots to lagging voters too.

Leadership can still change between the check and the snapshot. The verified voter is then intact, and corrupt members now rejoin
from it one at a time. The cost is one read of the leader's records for each rejoin.

Two related faults:

- The delay between verifications was 50 times the last attempt's duration, timeouts included, so one slow attempt postponed a replacement
  for minutes. Only a verification that finds the records intact now earns that delay.
- `registry restore --omit-damaged` attributed a record whose key had a changed run id to the run in that key. Its own run stayed,
  without the record, so a wedge could get a second result. Both runs are now omitted.

Tests: `test_corrupt_leader.py`, and `test_record_with_a_changed_run_id_in_its_key_is_omitted_with_its_own_run`.
