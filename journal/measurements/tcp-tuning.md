# From 5 to 10 GB/s without a disk

## The problem

With the discarding store, the first version acknowledged 4.5 to 6.5 GB/s of the 9.9 that the detector needs, while using only
seven cores. Other jobs used up to half of the machine during these measurements, so compare only within a table.

## Ways to send

`python -m experiments.tcp_variants 8`: eight loopback streams of 9 MB blocks, one run.

| Method | Congestion control | GB/s a stream | core-s/GB, both ends |
|---|---|---|---|
| `sendmsg` | BBR (this host's default) | 1.61 | 0.46 |
| `sendmsg` | CUBIC | 2.78 | 0.38 |
| `sendmsg`, 256 KiB socket buffers | CUBIC | 2.96 | 0.40 |
| `sendmsg`, 4 MiB socket buffers | CUBIC | 2.86 | 0.44 |
| `MSG_ZEROCOPY` | BBR, CUBIC | 1.55, 2.34 | 0.65, 0.51 |
| `vmsplice` | BBR, CUBIC | 1.89, 4.90 | 0.52, 0.27 |

Socket buffers made no difference, so the kernel's tuning stays. `MSG_ZEROCOPY` lost on loopback; it was not tried on a real
network card.

## Each change by itself

| Change | Before | After |
|---|---|---|
| Reno instead of BBR. This host lets only root select CUBIC | 6.5, 4.5 GB/s; receivers 0.98 core-s/GB | 5.6, 5.8 GB/s; 0.80 core-s/GB |
| Three streams to each receiver, with the old lock | 5.6 to 6.4 GB/s | **3.8, 4.6 GB/s** |
| One event thread instead of that lock | 3.8, 4.6 GB/s | 3.5 to 6.7 under the same load; 10.8 and 11.4 once the machine was mostly idle |
| One, two and three streams, measured again afterwards | 7.2, 6.9 GB/s | 7.8, 7.5 and 7.7, 6.8 GB/s |
| `vmsplice` when forwarding | 8.5, 9.3 GB/s; receivers 1.14, 1.11 core-s/GB | 8.7, 9.4 GB/s; 1.02, 1.01 core-s/GB |
| `vmsplice` in the sender | 8.8, 9.8 GB/s | **4.7, 4.9 GB/s** |

**Streams.** A profile showed each of the six sending threads busy all the time, 27% in the checksum and 70% in `sendmsg`. More
streams made it slower: 18 threads now delivered replies, and half of their samples were waiting for one lock. A Python lock is
handed to a thread that does not have the GIL, so under contention each handover costs two wake-ups. Replies now go into a
queue that one thread drains. The convoy left the profile, but the rate did not rise until other jobs ended, so the gain of
that change by itself is not established. Neither is a gain of three streams over two.

**`vmsplice`** takes two system calls for each MiB, and each gives up the GIL. That is 20,000 a second in the sender, which
halved its rate, but only 3,000 in each receiver. A first comparison showed +30% for forwarding, and most of that was the
machine becoming quieter between the runs. The real gain is a tenth of the receivers' CPU. It was kept for that. Its price is
that a buffer stays held until the peer has answered. `python -m experiments.data_path splice` runs all three.

**Threads against processes.** The sender stays one process with threads, because a detector has one stream and the frames would
have to cross a process boundary. Separate sender processes, with partitions, are what scales further ([scale.md](scale.md)).

## Where the limit is now

The peak is 7 to 11 GB/s, depending on what else the machine does. On a second 32-core VM whose raw TCP reached 17 GB/s instead of
28, it was 5.1 GB/s both before and after the first three changes, at nearly twice the CPU for each byte. That points to memory
bandwidth, with all seven nodes on one socket. Not tried: checksumming each MiB while it is still in the cache.
