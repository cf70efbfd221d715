# Past the GIL

## The problem

Version 0.2.0 lowered the CPU cost of a byte, and its rate did not move. With workers reading every byte it carried half of what a plain
Python probe of the same path does. The same source on free-threaded CPython was twice as fast, so the limit was one interpreter lock in
each process, and not memory.

All figures are from `python -m experiments.interpreters VARIANT` on idle 32-core VMs: 9 MB frames, a store that discards, 3 s after 3 s
of warm-up. With workers, the sender stays at most 8 or 12 wedges ahead of them. Each VM has a letter; compare only within one. The probe
is a program without replies, ledger or failure handling, which checksums each 512 KiB and uses `sendfile`.

## Which process, before any change (VM A, three runs)

| Sender | Receivers | GB/s | Receivers' thread switches a frame |
|---|---|---|---|
| 3.11 | 3.11 | 7.3, 7.3, 7.6 | 30 to 33 |
| 3.14t | 3.11 | 9.3, 9.4, 9.3 | 46 to 47 |
| 3.14t | 3.14t | 10.8, 11.4, 11.1 | 9 |
| The same under BBR, this host's default | | 9.7, 9.8, 9.5 | 11 |
| The probe | | 12.3, 12.7, 13.3 | |
| 3.14t, with workers | 3.14t | 5.8, 5.6, 4.9 | 15 |
| The probe, with readers | | 9.0, 8.9, 8.5 | |

So both roles needed it, and with workers, free-threading alone reached only 62% of the probe.

A handover is cheap while nobody holds the lock: the probe makes 17,000 a second in each process on 3.11. Ours was held for 0.4 ms a
frame in the sender and 1.7 ms in a receiver, because each 9 MB copy flushes the interpreter from the caches. Then most handovers find a
holder, sleep, and wake a halted virtual CPU, which takes about 0.1 ms.

## The receiver

First, everything that needs no second lock. A frame took about 46 releases of the GIL in a primary, its peer and a read:

| Change | Releases saved |
|---|---|
| The pool is a memfd, and a copy or a cached reply leaves with one `sendfile`, not nine `splice` calls or a copy | 8, and one pass over memory for a read |
| A reader keeps its thread while its requests follow each other. Each went through the event loop and an executor | 13 |
| Headers and small replies use non-blocking calls that keep the GIL; `SO_RCVLOWAT` and its second call are gone | 8 |

These went in as one step, so their single gains are not known. Then the two designs (VM B, one run each):

| Receivers | Two hosts, workers | Six hosts, workers |
|---|---|---|
| 0.2.0's path on 3.11, as published | 2.1 to 2.5 | 3.9 to 4.7 |
| The step above on 3.11, one copy stream | 3.8 | |
| The same, three copy streams | 2.9, 3.8 | 5.4, 5.5 |
| The same, checksummed in pieces of 1 MiB | 2.9 | 5.5 |
| **Two processes** for each host on 3.11 (`processes=2`) | 4.0 | |
| **Free-threaded** | 6.9 | 6.3 |
| Free-threaded, checksummed in pieces of 512 KiB | **7.6** | **7.0** |
| The probe; the probe without pieces | | 8.9; 7.7 |

**Free-threading won**, by rate and by simplicity. Several processes would each be a receiver to the registry, with a port, a directory
and a share of the space, and a change of their number would strand data. That design stays runnable as `processes=N`, and an operator can
still list several receivers on a host.

Pieces, more copy streams and zero-copy replies had all lost in [receiver-copy-path](receiver-copy-path.md). Those trials measured the GIL:
on 3.11 pieces still lose (8.7 against 9.7 without workers), so they and the extra streams depend on the interpreter.

A cached page can be evicted while a socket still refers to it. The reader's checksum then fails, and it reads the other copy. Holding
the page until the reader's next request was rejected: 200 idle readers would pin 1.8 GB.

### Getting it by default

| Option | Verdict |
|---|---|
| Make the whole environment free-threaded | grpcio has no wheel, and users' processors and senders live in their own environments |
| A second full installation of wedgeline | It could differ from the first, and a checkout or a git URL would have to be found again |
| **Only the interpreter and five compiled packages; the receiver executes itself again, with the old `sys.path` appended** | One source. The process id, descriptors and service files stay as they are. 14 s and 350 MB, once |
| Download at every start until it works | A host behind a firewall would wait at each restart. One attempt is recorded instead |

### What the GIL had been protecting

Found by reading, before any run: `header_ranges` was copied while a writer extended it, and a wrong copy would have punched holes into live
headers. Counters lost updates. Views of one managed buffer were sliced and released on different threads, which corrupts their export
count; now each thread makes its own from the mapping. The index, the inventory and the scheduler were already locked.

## The sender

A user's program runs on the user's interpreter, so only another process helps. Every decision stays in the client. One helper gets the
descriptors of the pool and of the connections, and then only offsets; the client still reads the replies.

| VM B, six receivers on 3.11, no workers | GB/s |
|---|---|
| Threads (`NO_HELPER=1`) | 6.8 |
| **One helper process** | 9.7, 10.1 |
| Two senders with a partition and a helper each | 9.9 |
| The probe | 11.8 |
| A free-threaded sender and receivers | 13.2 |

- One helper is enough, since it holds its GIL as briefly as the probe does.
- The danger is a reused buffer: a helper that is late could checksum the next frame's bytes under the old number, and a seal could adopt
  them. So it gets only buffers that nobody can change, and they stay allocated until it has answered or is killed.
- **The first version fell to 7.3 once the receivers became faster** (VM C: 7.3, 7.3, 7.2, with two senders at 11.1). The helper answered
  after its send, an outcome overtook that answer, and the deciding thread hashed the frame again. It now answers before the send, and
  hands a connection back with a barrier.
- `bytes` stay on threads. The helper could fetch them with `process_vm_readv`, but that adds a copy, and Yama and containers forbid it. Not built.
- It starts above 512 MiB/s, so that a slow or short-lived client pays nothing.

## The worker

| VM C, six receivers, 12 slots, two runs | GB/s | Workers' cores |
|---|---|---|
| **One checksum after the frame** | 6.8, 7.3 | 4.7, 5.4 |
| In pieces of 512 KiB | 5.9, 7.2 | 6.0, 6.9 |
| In pieces, and `malloc` never trims | 6.3, 7.0 | 6.3, 6.8 |

Neither was kept. Page faults of new `bytes` were the guess, and are not the cost.

## Together, against 0.2.0

VM E, alternately, with the probe in the same minutes (12.3, 13.5, 13.0 alone; 8.9, 8.6, 9.0 with readers):

| GB/s | c7a183d | 30fc41c |
|---|---|---|
| Six receivers, workers | 4.0, 3.0, 3.2 | 7.8, 7.9, 7.5 |
| Two receivers, workers | 1.6, 1.2, 1.5 | 7.3, 7.2, 6.9 |
| Six receivers, no workers | 7.4, 7.6, 7.3 | 12.2, 12.1, 11.7 |
| Thousands of 2 kB frames a second, synced | 493, 503, 449 | 470, 508, 441 |
| The same, read | 203, 216, 170 | 198, 204, 170 |

The old source paces its reads, so its first two rows are below the 3.9 to 4.7 and 2.1 to 2.5 that it gave with pacing off.

Answering before the send, by itself: 7.2 to 7.3 on VM C, and 11.0 and 11.2 on VM D, whose probes gave 12.8 and 12.4. VM D with workers: 7.1
for six receivers and 7.0 for two, beside a probe of 8.3.

`qualify capacity` gave 6.18 on VM C (probe 9.3) and 6.17 on VM D. Its workers hash each frame a second time, and receivers then waited
for 1.2 cores each, so the whole VM was saturated. That the second hash explains the gap to 7.1 is a guess without a control. On VM F,
whose virtual CPUs waited for 3 to 7 cores of their host, the probe gave 5.8 and 5.1, the three variants 5.6 (no workers), 6.3 and 8.0,
and the search only 0.85 for six receivers and 3.7 for two: one stall fails a trial, and caps the search.

`bytes` at 1,100 frames/s still lose 36% (VM D), where pooled frames lose none.

### After the scheduler gave repair the rest of a full link

VM G, alternately, three runs each. The probe with readers gave 8.9, 8.8 and 8.3. The changes to overload and failover cost nothing here.

| GB/s | 6b62244 | fba7152 |
|---|---|---|
| Six receivers, workers | 7.1, 7.8, 7.1 | 7.7, 8.0, 7.2 |
| Two receivers, workers | 6.9, 7.3, 7.0 | 7.2, 7.0, 7.0 |

The open-loop search of `two-receivers` ran once on fba7152. 6.81 GB/s held for 15 s with every wedge processed, a backlog trend of -0.5%,
and 0.29 s from a wedge's last frame to its result. 7.09 did not hold: the busier receiver used 5.4 cores and waited for 1.8 more.

VM H, alternately, without a probe: six receivers with workers gave 6.6, 6.2 and 6.4 before stages and groups, and 7.6, 6.4 and 6.6 with them.
`photon-images --gigabytes 5` ran once on each and held on neither: 1,005 images/s without a gap before, and 896 with 200 gaps after.
Both are within the spread of a first stream in [images.md](images.md), but one pair cannot exclude a regression.

## With a disk: no gain

`python -m experiments.disk_share`, share of the roofline over a whole run of 3 GB, one or two runs each on one VM:

| Default | Registry in memory | One lane | Four lanes | Groups of 64 MiB | No preallocation |
|---|---|---|---|---|---|
| 74, 86% | 79% | 84, 87% | 83% | 93, 86% | 87, 83% |

Nothing exceeds the spread of the default. Leaving out the first and last tenth of a run adds only 0 to 4 points, so the ramp is not the cause.
The cause of the remaining 15% is not known. Recycled segments, which gained 18% on the raw disk, were not built.

`join-storm-1gb` on that VM delayed acknowledgments by 2.8 to 5.5 s. The control, the same writes with no reader, had a worst acknowledgment of
0.02, 0.02, 0.02, 0.03 and 3.11 s in its five seconds, so this disk stalls by itself after about 13 GB. A smaller storm, meant to stay below that,
ran only on VM F, and gave 5.7 to 8.1 s. That settles nothing.

## Mistakes

- Moving the pools to shared memory also moved the disk probe's buffers, to small pages. The roofline fell to 1.3 to 1.7 GB/s, and
  the product seemed to reach 127 and 163% of it. It also shows that this disk needs huge pages, which shared memory gets by itself only from Linux 6.1.
- The test for "an internal error fails the sender" hung for ten minutes: the abort computed the same failing checksum again.
- Reno was dropped for every connection, for the sake of lossy links. Within one machine that cost an eighth, so it is chosen there again.
