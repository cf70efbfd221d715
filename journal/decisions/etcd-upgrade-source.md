# The etcd release from which an upgrade starts

## The problem

The guard refused an etcd that skipped a minor version. But etcd's upgrade guides also name a patch release: 3.5.26 before 3.6, and 3.6.11 before 3.7. etcd 3.5.1 to 3.5.19 do not store a learner's
promotion in their database, and 3.6 refuses to start with more than one learner there. The guard adds and promotes a learner at every restart, so on 3.5.16 one rolling restart left all three members
marked as learners. The guard accepted that upgrade, because it compared only minor versions, and a log names nothing more.

## Options

| Option | Outcome |
|---|---|
| Raise the minimum of every 3.5 to 3.5.26 | Rejected. It refuses distribution packages that are safe to run, and the data may still be from an older one |
| Ask the running members for their versions | Used for a rolling upgrade. It misses one in which every node is stopped |
| Each node stores the version that last served on it, in the file `etcd-version` | **Chosen** for the rest |
| Accept a log whose patch release is unknown | Rejected. That is each log of 0.3.3, so the check would miss the common case |

The cost: whoever upgrades Wedgeline and etcd 3.5 or 3.6 together must first start the new Wedgeline once with the old etcd. The refusal names the release to run.
The rule has unit tests in `test_etcd_binary.py`. It has not been tried with real binaries of 3.5 and 3.6.
