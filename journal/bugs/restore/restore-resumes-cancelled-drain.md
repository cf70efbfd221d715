# A restore resumed a cancelled drain

**Found by** an independent tester (a model). A dump was taken during a drain that was then cancelled. Its restore retired the receiver for good, without a message.

**Cause.** The dump has the state `draining`, and nothing in it shows the cancellation.

**Fix.** A restore cancels every drain in its dump, and names it. A drain can be repeated, but a retirement cannot be undone.
A drain that had completed stays complete, because the receivers store each retirement.

**Rejected.** Asking the replaced registry, which may be lost or rolled back.

**Cost.** A drain that is still needed must be started again. `registry recover` keeps the drains of the log that survives.

**Test.** `test_restore_resumes_no_drain`.
