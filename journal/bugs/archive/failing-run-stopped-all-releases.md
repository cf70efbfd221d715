# One run that could not be archived stopped every release

**Found by** an independent tester (a model).

**Symptom.** Each wedge job of a run failed, for one bad sector in an attachment, or for an integer below -2^63 in `user_data`. No frame of the
other runs was released, and the receivers refused the next run.

**Cause.** Two failed wedges counted as "the archive takes no writes", which stopped all releases until a wedge was written. That needed a new frame,
for which there was no space. The integer exceeded MessagePack, in which a wedge file keeps the original values of a column.

**Fix.** The rule is deleted. It protected nothing, because each release reads its own file back. Such an integer is stored as an extension type.
[Read errors](read-errors-were-final.md) have their own entry.

**Cost.** A full archive no longer stops the release of the files that it has. The test of the old rule now expects that.

**Tests.** `test_failing_wedges_stop_no_release_of_a_verified_wedge`, and `tests/unit/archive/test_unusual_metadata.py`.
