# With one registry host down, the restart of a second stopped the registry

An independent tester (a model) reproduced it; the manual stated it as an exception. With voters A, B and C, and C down, a restarted B
cannot prove that its disk is current. The last write may be on B and C alone, and an old copy of B's disk then loses it.

| Option | Verdict |
|---|---|
| Trust a clean shutdown mark, or the same boot id | Unsafe. An old copy has the mark too, and a directory can be swapped without a boot |
| Trust A because it kept running | Unsafe. A may have been cut off while B and C committed |
| B leaves its position with A's guard when it stops | Safe, but covers no crash and no power failure |
| The quorum removes C once it is dead | **Chosen** |

After the removal is committed, every write is on both A and B, so the policy needs only those two. C loses nothing, because it would have rejoined as a learner anyway. The leader's guard removes a voter whose port has refused
connections for 1.5 s, or has been silent for 30 s. A paused process still accepts connections, and stays.

The first version let A and B also start cold without C. An existing test then failed in one run of two: an operator had recovered from C
meanwhile, and A and B resumed the history that was written off. Unless one of them has kept running, they now also need the receivers'
word that no recovery has happened.

The cost: a member that was cut off for over 30 s must copy the database, and cannot replace a second one that fails meanwhile.

## What has no safe fix

If C fails at the same time as B, or within that delay, no removal is committed. Take two histories. In the first, A and B are
current. In the second, B and C acknowledged one more write while A lagged, and B came back on an old disk. A and B hold the same
bytes in both, so any rule that starts in the first loses a write in the second. They wait for C or for `registry recover`, which
`test_guard_waits_for_the_only_member_with_the_newest_writes` requires. Only writing to all three before each answer would separate the two.

Test: `test_two_voters_restart_without_a_dead_third`.
