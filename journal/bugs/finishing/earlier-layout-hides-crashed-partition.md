# Closed partitions of an earlier layout hid a crashed one

**Found by** an independent tester (a model). Partitions 0/2 and 1/2 closed, three senders continued the run, and 2/3 was killed.
A plain `finish` fixed the count at 800 of 900. With `on_gap="exclude"`, it excluded 150 frames. Both runs read as complete.

**Cause.** A session replaced only one with the same partition, or with the whole run. The two closed sessions therefore still covered
every frame. Conversely, a crashed sender stayed "lost" after another layout had sent its frames.

**Fix.** A session replaces each earlier one that it overlaps. The buffer of a crashed sender is replaced frame by frame.

**Rejected on paper.** Taking the latest session of each frame finds a crashed partition, but not one that has yet to start.

**Cost.** After one sender of a new layout, a plain `finish` waits until closed senders cover all the partitions that it replaced,
as it does when a partition follows a sender of the whole run. A sender without a partition fills gaps without that wait.

**Tests.** `test_closed_partitions_of_an_earlier_layout_hide_no_missing_sender`,
`test_partitions_of_another_layout_replace_a_crashed_sender`.
