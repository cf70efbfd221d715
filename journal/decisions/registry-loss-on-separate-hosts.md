# Recovery, reset, export and purge on separate hosts

## The question

These commands had run only in a local cluster, where every node shares one file system and one cluster file, and a dead node refuses connections at once.

## The setup

Nine network namespaces on one bridge, each with a host name, its own directory at one path, and only its role's files: three registry hosts, three receivers, a detector with a gateway,
a worker, and an operator's host with a sender. They shared one kernel and one disk. A lost host had its link set down, so connections to it timed out. The sender and the detector each sent 20 frames a second.
The machine had 32 cores and other load. Each step was done once, by `docs/operations.md` and `docs/registry-loss.md`.

| Step | Result |
|---|---|
| One registry host lost, and a second restarted; `registry recover --lost` | 11.1 s. No acknowledgment of the sender was delayed by 0.5 s |
| Two registry disks wiped, the third host and a receiver unreachable; `registry recover`, then `registry reset --force` | Refused in 13.8 s, and reset in 16.1 s. The sender paused for 4.2 s. The gateway and the worker continued by themselves |
| `export cluster` and `cluster purge` without that receiver | Both exited with 1 and named it. The purge kept the descriptors |
| Both hosts return, still running the old registry | Both joined within 15 s, and the registry host wrote a dump |
| `export cluster --dump`, `cluster purge`, `run import` | Exit status 0. All 2,190 acknowledged frames of the sender came back with their bytes and the attachment, and all 8 series with 200 images each |
| All registry disks rolled back, then the newest put back on two nodes | No etcd started, and `cluster check` named the rollback. Then all three nodes served |
| Two registry hosts lost; a reset on the survivor, and a second export into the same directory | Reset in 12.4 s. The sender's runs had all 5,239 and 2,229 acknowledged frames |

Most of each command's time is timeouts of the unreachable hosts. In a local cluster a reset takes 2.3 s.

## What it found

| Finding | Change |
|---|---|
| `registry recover` failed on the operator's host with "cannot read tls/ca.pem", although the manual runs it there with the admin credential | The guards ask etcd for it. With the receivers and the guards probed at the same time, it took 9.6 s from that host |
| `registry dump` gave the same error, without the cause | The error names the host and the cluster file to use |
| The reset said that no node had a log, while an unreachable one had | It says "that answered" |
| The manual did not say that the dump must be copied to the host of the export, that an imported run is open, or that a series which spans a reset has two runs of one name | It does |

If the registry is lost between a series' last image and its finish, the series gets a run without frames in the new registry, whose gaps name `export cluster`. The export has all its images. That run is left as it is,
because it is the only sign in the new registry that the series needs an import. It makes a later export of that registry exit with 3, unless it is deleted.
