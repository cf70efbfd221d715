# With one registry host down, the restart of a second stops the registry

Open. An independent tester (a model) reproduced it; the manual states it as an exception. With voters A, B and C, and C down, a restarted B
cannot prove that its disk is current. The last write may be on B and C alone, and an old copy of B's disk then loses it.
So B waits for C, or for `registry recover`. Five nodes survive it.

| Option | Verdict |
|---|---|
| Trust a clean shutdown mark, or the same boot id | Unsafe. An old copy has the mark too, and a directory can be swapped without a boot |
| Trust A because it kept running | Unsafe. A may have been cut off while B and C committed |
| B leaves its position with A's guard when it stops | Not built. Safe, but covers no crash and no power failure |
| The quorum removes C once it seems dead | Built and undone |
| The same, but only if C refuses connections | Not built. A firewall refuses them too, and a dead host is silent |

## The attempt

After a removal is committed, every write is on both A and B, so the policy needs only those two. The leader's guard removed a voter
whose port had refused connections for 1.5 s, or had been silent for 30 s.

A second tester (a model) cut the link between the leader and C for 75 s, which removed the live C. When the leader then died, or
the partition moved to B, two connected nodes had no quorum. Without the removal they serve within 2 s. A partition must cost only time,
and nothing that A and B can observe tells a dead host from one that is cut off. So the removal was undone.

One part stays, because an interrupted rejoin also leaves two voters. They start cold without the third only on the receivers' word
that no operator has recovered the registry from it meanwhile.

## What has no safe fix

If C fails at the same time as B, take two histories. In the first, A and B are
current. In the second, B and C acknowledged one more write while A lagged, and B came back on an old disk. A and B hold the same
bytes in both, so any rule that starts in the first loses a write in the second.
`test_guard_waits_for_the_only_member_with_the_newest_writes` requires that wait.

Test: `test_two_voters_restart_without_a_dead_third`, which is expected to fail.

**Later.** This became [a stated limit](../../decisions/restarted-voter-cannot-prove-its-disk.md), so the test that asked for a start without the third voter is gone.
