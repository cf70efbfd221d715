# Which machine, and which disk

Two losses had one cause: the cluster believed a name. `localhost` and `LOCALHOST` were two failure domains, and an empty directory
at a known path was a new disk, so three receivers that started before their mounts acknowledged 100 frames, of which 0 were
readable after the mount.

## The machine

| Identity | Verdict |
|---|---|
| `host`, folded | Fixes one spelling. Two interfaces of one machine still count twice |
| `gethostname`, or "can I bind that address" | Misses containers. The second is used for sharing memory, where a miss costs no data |
| `/etc/machine-id` | Three VMs of one image all had `3d1219c7...`. Diskless cluster nodes are cloned in the same way, and would be one domain |
| The kernel's boot id | Differed on those VMs, and is shared by containers. **Chosen** |

A boot id is no name: it changes at each boot, and sessions record losses by domain name. So the receiver reports it, and the
registry gives a receiver the domain of one that is already registered under that boot id. The first idea, the lowest name of the
group, would rename a serving receiver, and for 0.2 s both would have accepted frames under two names.

That left a window. The registry's first membership comes from the cluster file, and a sender polls it every 0.25 s, so a sender
that waited for the receivers could still count two domains. A write stream now names the domain that its sender believes, and the
receiver ends it if the registry says otherwise.

## The disk

| Option | Verdict |
|---|---|
| `/etc/fstab` alone, as before | Misses ZFS and a manual mount. Kept, since it also protects a disk that the registry has never seen, and extended to mount units and autofs |
| Always ask the operator | Safe, but every disk replacement would need a new step, and repair to that receiver would wait for it |
| All unconfirmed disks form one failure domain | Never both copies on them, but they accumulate, and domains change under sealing |
| The mount point is the one that the old disk had | Catches every unmounted directory that the receiver can see. Misses a container's volume |
| Every other domain is up on known disks | Catches a power failure after which several mounts are late. Misses hosts that restart one by one |

The last two together are the positive sign, and `receiver accept-disks` covers the rest. Known disks stay known while absent;
otherwise a start without the directory, and then one with an empty directory, would pass as a loss and an addition.

A refusing receiver stays up and serves reads, because its other disks may hold the only copies. The simulation's seed 34 then
stalled until it had an operator: a disk was wiped while another receiver stayed away.

## A mount that comes after the first start

A first start has no known disk, so only the host's configuration can show that a mount is missing: `/etc/fstab`, the units under
`/etc/systemd/system` and `/run/systemd/system`, autofs's local maps, and an `autofs` entry that is on top in the mount table. Units
under `/usr/lib` do not count unless enabled, or Debian's unused `tmp.mount` would refuse `/tmp`. Refusing every directory on the root
file system was rejected, because it is a valid layout.

A manual mount leaves no evidence beforehand. It was noticed only at the next new segment: open segments went on acknowledging
frames, and every read failed, so two hosts with late mounts had no readable copy. The store now compares its descriptor with the path
once a second, and reads through that descriptor. After a restart the hidden copies count as lost and are repaired, and the refusal
names the mount. Still open: if both copies are hidden and both receivers restart, the frames are unreachable until an unmount, since
looking under a mount needs root. Maps that autofs gets from LDAP or NIS count only once its daemon runs.
