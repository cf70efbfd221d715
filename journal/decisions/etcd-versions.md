# Which etcd runs, and how the guard knows that it can

## The problem

A restarted node removed its member and deleted its log, and only then launched etcd. With an executable that could not
run (3.7 has no `--experimental-peer-skip-client-san-verification`), each restart cost one voter, and a rolling upgrade
ended the quorum. A downgrade did the same with no diagnosis. The default, conda-forge's 3.4.16, is below the minimum that
etcd's changelog recommends (3.4.22 and 3.5.6).

## Checking the executable

| Option | Outcome |
|---|---|
| `etcd --version` against a table | Kept, but not enough: a supported version can still fail on a flag, a certificate or the disk |
| All our flags, followed by `--version` | Not built: it finds flag errors only |
| Keep the old log until the new member serves | Not built: the member id is already removed by then, so the old log is useless |
| A trial launch: one new member, the node's flags, certificates and disk, private ports | Chosen. It also proves that the guard can read this version's WAL |

The trial runs only if a log exists or a launch has failed, so a new cluster starts no slower. With a 25 ms election
timeout, `local start etcd-0` takes 2.0 s in all on a busy machine.

The first plan for downgrades was to compare with the node's own log. That misses a case: when the last old member is
removed, etcd raises the cluster version to that of the others, and the old version cannot rejoin. With a quorum the guard
therefore asks the running members. Without one it reads the cluster version from the WALs and snapshots, which also
covers data from before this check. A version file of our own would not have.

That check had a bug, which showed as one guard test that never reached three voters and passed 24 repeats. A new cluster
records version 3.0 until its leader has reached every member, and the guard refused 3.4 on such a log as a skipped version.
Starting two members of three gives that log every time. 3.0 now counts as no version.

## Where the default comes from

| Source | Outcome |
|---|---|
| conda-forge | The newest build that we could get was 3.4.16. Dropped, and py-rattler with it |
| One pinned Debian package for every host | Not built: it needs glibc 2.34, which Red Hat 8 lacks |
| The host's own APT, with private package lists | Chosen first: no root, the site's mirror, proxy and keys, 4 s. Debian 12 gives 3.4.23 |
| etcd's own release, pinned by SHA-256 | Chosen for every other host |

The release could not be downloaded where this was developed. Its URL and digests are those that Kubespray publishes, the
code is tested on a local archive, and its version, 3.5.30, was run as Debian's build.

A data directory written by 3.4.16, with a snapshot, opened whole under 3.4.23 and 3.5.30. Going back from 3.5.30 to 3.4.23
was refused by name, with and without a quorum.

3.6 and 3.7 were read, not run. 3.7 still writes the v2 snapshot files from which the guard reads the voters; 3.8 does not,
so it is refused.
