# etcd's quota, and dumps of the registry

## The problem

At its quota etcd raises an alarm and refuses every put. Each of our transactions puts the head, so reads, takeovers and
`run delete` all stopped for good, and clients were told that etcd had no quorum.

## Options

| Option | Outcome |
|---|---|
| On the alarm: compact, defragment, clear it | Kept, for history and fragmentation. It cannot help if live data fills the quota |
| A ballast key that is deleted on the alarm | Not built: every coordinator must agree on when to write it again, and a size sampled after another's defragmentation gives a false limit |
| A transaction that only deletes | Not built: it cannot advance the head or write the tombstone |
| Stop growing 1 GiB, or half the quota, before it | Chosen. It needs no stored state |

The quota comes from each member's metrics, because the file on another host or a wrapper script can differ from ours. With
a 4 MB quota, small frames fill the reserve between two measurements, so the coordinator adds what it has written since.
Adoption must pause too: a sender that gives up leaves its unreported frames to sealing, which would fill the reserve.
Growing requests wait 8 s before they fail, because a deletion frees space only at the next compaction.

The first version compacted to the revision of the head. The test that deletes a foreign key during the alarm never
recovered: that deletion is later than the last head. It now compacts to the store's revision.

## Dumps

etcd's own snapshot needs `etcdutl` and a stopped cluster to restore, and is tied to etcd's version, so a dump holds our
keys and values. It is one range read, since paging would race the compaction that runs every 2 s. That limits it to 2 GiB.

A restore must start above every epoch ever used, also when one dump is restored twice. An epoch from the wall clock was
rejected: tokens would pass 2^53, and a wrong clock would break it. Everything saved under an id is in two failure domains,
so the restore asks the receivers, and refuses if more than one domain is silent.

That argument missed leases, which save nothing. On two cores, the test lost every registry disk again 1.4 s after a restore,
before any receiver had reconnected. The second restore chose the same epoch, a client's position exposed it, and the coordinators
halted. A restore now returns only when the running receivers have seen its epoch, or names those that have not after 30 s.

A lease in a dump may have been revoked since, and a stale token must stay stale. The first coordinator after a restore or
a `registry recover` therefore revokes every lease of an earlier epoch.
