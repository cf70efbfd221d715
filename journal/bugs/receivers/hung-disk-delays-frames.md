# One hung disk delayed frames by 20 s with two failure domains

**Found by** a review (a model). The guarantees listed it, but no detector's buffer covers 20 s.

**Cause.** The sender needs that receiver, and the receiver moved writes to its other disks only once the disk counted as hung.

**Fix.** A directory is stalled while a write has taken over 1 s, and twice as long as its longest recent one. Its appends are aborted if another directory is not stalled and has space. Repair and status still wait for 20 s.
A fixed timeout was rejected: two slow disks would each abort a frame of 256 MiB for ever.

**Measured** once each, on a loaded machine with a blocked `fdatasync`: the longest wait for an acknowledgment fell from 20.4 s to 1.4 s.

**Cost.** A write that is merely late is repeated on another disk, and its first copy takes space until its segment is deleted.

**Tests.** `test_appends_move_to_the_other_disk_long_before_a_disk_counts_as_hung` and `test_disk_that_is_only_slow_gets_a_longer_stall_timeout`.
