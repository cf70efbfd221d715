# Every receiver stores the list of all receivers

**Problem.** An export is whole only if every receiver was read on its own disks. Only the registry knew those, and the export runs when it is lost.

| Option | Why not |
|---|---|
| Ask the new registry | The export also runs before the reset, and the reset reads a cluster file that can be just as outdated |
| Require a dump | Most operators have none, and it can be older than the last added receiver |
| Tell an outdated file from a deliberate removal by the order of its receivers | That is a guess, and it is wrong for the last receiver |

**Choice.** A directive carries the list, with each receiver's known disks, whenever its version differs from the one that the receiver has stored. After a reset,
each receiver shows its list to the new registry, which adds the receivers that it lacks. So `drain --dead` and `accept-disks` remain the operator's way to give
something up, and the decision reaches the export through the next list.

**Cost.** About 200 bytes for each receiver, in each metadata file and in one directive for each change of the membership.
