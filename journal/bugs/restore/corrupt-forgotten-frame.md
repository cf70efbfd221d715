# One corrupt forgotten frame held an adoption for ever

**Found by** an independent tester (a model). One byte of a released frame was changed, and a restore had forgotten the frame. The run stayed "Awaiting the
archive", `finish` failed, and nothing named the frame.

**Cause.** The adoption ends once every frame in the files' indexes is saved, but only verified frames were saved.

**Fix.** A wedge job also reports the rows of corrupt frames. One that no receiver holds is saved without a release, and so is listed as lost. That is the
state which a dump from before the release gives, and a backup of the file or a repeat ends it.

An independent tester (a model) then showed that a job which fills a gap drops the corrupt frame from the file before it reports it, so the adoption waited
for that frame. The job now also reports the corrupt rows of the file that it replaced. If it crashes before its commit, the adoption waits and status names the file.

**Left open then,** and not tried. A further tester (a model) stopped a receiver during that job. The registry then ignores the row, which is reported only once, and the adoption
waits: `test_adoption_ends_if_a_receiver_is_down_while_a_corrupt_frame_is_dropped` is expected to fail.

**Tests.** `test_corrupt_frame_is_adopted_as_lost`, `test_corrupt_frame_is_adopted_as_lost_if_its_file_is_rewritten`.

**Later.** This case is gone, because 0.4.0 [removed `registry restore`](../../decisions/one-history-per-registry-id.md) and the adoption.
