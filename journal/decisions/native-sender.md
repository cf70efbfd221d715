# Native threads in the sender

## The problem

[Late pieces](late-pieces.md) has since replaced the rules by which the team waits, shrinks and polls.

The detector needs 1,100 frames/s of 9 MB, which leaves a sending program 0.9 ms for each. With default settings `send_image` carried 500 to 560 a
second, and a sender of `bytes` had 41 to 47% of its frames refused. Only `allocate_frame` kept up, through a helper process
([past-the-gil](past-the-gil.md)). A faster codec alone had not raised the rate of images.

Unless stated, figures are from otherwise idle 32-core AMD EPYC VMs with AVX2, six receivers with the discarding store, and
`python -m experiments.sending_variants`: one trial of 3 to 6 s each, from a new process. Each VM has a letter; compare only within one.
Sources cycle through 576 MB, so they are not in the CPU caches. Times within a call came from temporary clock reads in the kernel.

## The roofline

| Resource | Measured | Consequence |
|---|---|---|
| Memory of the whole VM (B) | One thread copies 9.8 GB/s. Eight, 16 and 32 threads together copy 35, 35 and 39 GB/s | Every role shares that. At 9.9 GB/s there is room for 3.6 copies of each byte |
| The probe without workers (`benchmarks/copy_path.py`): two copies and one read for the checksum | 1,318 (A) and 1,390 (C) frames/s | |
| The probe with workers: three copies and that read | 1,002 (A) and 987 (C) | |
| `bytes` and arrays without workers | They also take three copies and that read | **About 1,000 frames/s on one such VM, by analogy with the previous row.** A sender on its own host does only the first copy |
| Encoding one image on one core, in the running system (C) | 1.85 ms | At least three cores for 1,100/s |

## Opaque frames

**First attempt: copy `bytes` to the pool in parallel, so that the helper can send them.** The copy replaces the one into the socket. Alone it took 0.24 ms.

| VM A, no workers, peak | Frames/s | Sender core-s/GB |
|---|---|---|
| `bytes` on Python threads, as before | 659 | 0.49 |
| `bytes` copied by six threads, then the helper | 700 | 0.74 |
| An array, copied by one; three; six threads | 570; 760; 725 | 0.55; 0.67; 0.78 |
| Six threads that never poll; that poll for 1 ms | 702; 773 | 0.69; 1.0 |
| `allocate_frame` and the helper | 1,250 | 0.45 |

The guess that the copy was the only serial step was wrong. The loop's thread needs the GIL for about 0.5 ms a frame, and a caller that
releases it for each frame takes turns with that thread.

**Chosen: each stream's thread stays in native code.** The loop appends a message to a linked list and writes an `eventfd`. The thread computes the checksums,
writes them and the sender's latest load into the header, and calls `sendmsg` or `sendfile`. It never takes the GIL. It works for every payload from the first frame on, so
the helper process, its protocol, its start threshold, the handover of connections and the marking of immutable buffers are gone. The helper could take only immutable
buffers, because it computed checksums of its own. Now a batch has one table under a mutex, which Python and the threads share.

`bytes` went from 659 frames/s (A, half of the probe) to 1,001 and 1,008 (C, 72% of it), which is the estimate above.

The price: every sender imports LLVM and compiles five small kernels at its first `open_sender`, 0.14 s of CPU in all, and needs executable memory. XXH3 is called through the
C API that the `xxhash` wheel exports without promising it, so its major version is pinned. Keeping the Python threads for slow senders was rejected: two paths
need a switch between them, and most tests would take the one that a detector does not use. A helper that fetches `bytes` with `process_vm_readv` was not built: it needs
`PR_SET_PTRACER` for the whole program, and keeps the helper.

## Images

The team encodes pieces of 256 KiB from the caller's array into a scratch buffer, and then joins them in the pool. The call returns with a finished frame. That removed the
queue of 16 Python encoders, the caller's copy, the reordering of their results and the intake's reservations. `copy` has no effect any more.
An encoding error is raised by its call. Encoding straight into the pool was not built, because the offset of a piece is unknown until its predecessors are done.

VM C, 12 decoding workers, peaks of 3 s. Each row changes only what it names. Times are in microseconds for each image.

| Variant | Encode | Join | Wait for the GIL | Images/s | Core-s for each raw GB, all processes |
|---|---|---|---|---|---|
| Six threads, 0.1 ms of polling, pieces of 512 KiB, batches wait 4 ms | 768 | 145 | 180 | 746 | 1.3 |
| The join releases the GIL | 751 | 148 | 236 | 728 | 1.4 |
| One thread | 1,847 | 178 | 123 | 412 | 1.2 |
| Four threads | 703 | 114 | 170 | 835 | 1.2 |
| Nine threads | 743 | 183 | 191 | 734 | 1.4 |
| No polling | 829 | 218 | 198 | 666 | 1.2 |
| 0.5 ms of polling | 501 | 84 | 239 | 962 | 1.4 |
| Batches wait 10 ms | 726 | 135 | 146 | 810 | 1.3 |
| Pieces of 256 KiB | 705 | 141 | 206 | 766 | 1.3 |
| The caller only waits, to keep the interpreter in its cache | 789 | 152 | 185 | 743 | 1.4 |
| Nine threads, 0.5 ms of polling, batches wait 10 ms | 431 | 87 | 197 | 1,094 | 1.5 |
| The same, and the caller only waits | 433 | 89 | 204 | 1,048 | 1.6 |
| Twelve threads, 0.5 ms of polling, 10 ms, 256 KiB | 353 | 83 | 180 | 1,183 | 1.7 |

- **Sleeping threads are nearly useless.** Nine were no faster than four. That fits a cost of about 0.05 ms to the caller for each wake of a halted virtual CPU, which was not measured by itself.
  Polling is what makes the team scale, and what costs CPU. So threads poll for 1 ms only while the callers' mean pause is below 0.4 ms, and each thread that wakes wakes two more. The gain of that chain by itself is not known.
- **About 0.45 ms an image stay serial**: 0.2 of Python in the caller and its detector, 0.2 of waiting for the GIL, and the join. Twice the rate of incompressible frames allows 0.65 ms in all.
- **On an overloaded host the team lost to one thread**, because a job waits for every preempted thread. At a load average of 140 on another VM, in three rounds, an image took 2.5 to 2.9 ms with one thread and
  5.4 to 7.1 with twelve. Dropping a thread after each wait of over 1 ms gave 2.9 to 4.1. A host with up to three cores has no team.

## Together

VM D, `python -m benchmarks.suite frames-and-images`, **one run**. "Before" is the commit before these changes, which already had the fast codec; its figures are peaks of 4 to 5 s.

| Measure | Before | Now | Aim |
|---|---|---|---|
| `send_image` at 1,100/s for 60 s, 12 decoding workers | Peak 439/s, while the workers warmed up | Holds. The caller was once 0.8 s behind | Holds |
| The rate of images that holds for 10 s | | 1,241/s (11.2 GB/s raw, ratio 5.7); peak 1,320 | |
| The rate of incompressible frames that holds; the probe gave 1,005/s | Peak 719/s | 803/s, which is 80% | 90% |
| Images over incompressible frames | 0.6 | 1.55 | 2 |
| Core-s for each raw GB at 1,241/s: sender, receivers, workers, registry | | 1.69: 1.00, 0.23, 0.38, 0.09. At 1,100/s: 1.85 | 1.3 |

The search began at the peak, and 803/s held at once, so more might have. It now begins above the peak. At that rate the processes use 24 of the 32 virtual CPUs: receivers 1.7 core-s/GB, workers 0.95 with
their second checksum, the sender 0.42 and the registry 0.19.

The CPU aim and the rate conflict. Without long polling, VM C spent 1.2 to 1.3 core-s/GB at 750 to 835 images/s. The rate was preferred, because the detector needs it.

Smaller inputs on VM D, calls for 1.5 s into a buffer of 256 MiB, without workers, one run each:

| Per second | Before | Now |
|---|---|---|
| `send_image` of 8 kB; 131 kB; 524 kB; 2.1 MB | 10,800; 3,240; 2,110; 1,300 | 15,400; 6,640; 3,860; 2,830 |
| Frames of 20 kB, 100 in each `send_frames` | 173,000 | 303,000 |

### What does not hold: 1,100 incompressible frames a second on one VM

| VM C, no workers, before the team's last changes | Frames/s | Outcome |
|---|---|---|
| `bytes`, 1,100/s offered for 4 s | 1,008 | None refused, but the buffer was filling, so a longer run loses about 8% |
| Arrays, peak | 667; 795 with nine polling threads | The caller falls behind. The copy took 0.6 to 0.9 ms, and the wait for the GIL 0.4 |
| `allocate_frame`, peak | 1,190 | 86% of the probe. The helper gave 95% on VM A; the two were not compared on one VM without workers |

`sending-interfaces` ran once on the final code, on VM E, whose virtual CPUs waited for 7 to 9 cores of their host. Nothing held there. The probe gave 1,058 without workers,
`bytes` 512 with 49% refused, arrays 439 and `allocate_frame` 721. With workers the probe gave 601, and allocated frames 437 to 499. Synced images reached 193/s, with a worst
acknowledgment of 22 s; the host and the disk were not told apart. `failover-700mb` had no gap, and worst acknowledgments of 0.031 s at a kill and 0.159 s at a hang.

Not tried: computing the checksum during the copy, which would save one of seven passes over memory; and a sender on a host of its own, which is what a beamline has.

## Repeated on the integrated code (7caa260)

VM F, `python -m benchmarks.suite sending-interfaces`, three runs. Its virtual CPUs waited for the host for 15.1, 3.8 and 2.5 s, in runs of 112, 87 and 84 s that included other trials.

| 1,100 frames/s offered for 10 s; the probe gave 1,530; 1,411; 1,463 | Frames/s | Refused | Worst acknowledgment, s | Worst emission delay, s |
|---|---|---|---|---|
| `bytes` | 997; 965; 1,031 | 547; 913; 244 | 0.80; 1.06; 1.13 | 0.05; 0.04; 0.06 |
| Arrays | 567; 777; 834 | 0; 0; 0 | 9.4; 4.2; 3.2 | 9.0; 4.1; 3.1 |
| `allocate_frame`, the only one that held | 1,098; 1,098; 1,099 | 0; 0; 0 | 0.21; 0.13; 0.10 | 0.14; 0.08; 0.07 |

VM G was contended: in each run its virtual CPUs waited for 0.2 to 1.0 cores of the host on average.

- **The suspected regression of `allocate_frame` did not appear.** `python -m experiments.interpreters receivers=6` gave 10.4, 12.3 and 12.7 GB/s, alternating with 11.0, 11.2 and 12.5 for 0.4.0.
  The ranges overlap, and would hide a difference of 10%. The sender used 4.1 to 4.8 cores instead of 4.9 to 5.2, and the receivers 13.9 to 16.4 instead of 12.7 to 14.0, which is about 13% more for each byte.
- **Synced images did not hold.** `Trial("send_image", 3, 1100)` on a fresh disk and a new default cluster with 12 workers carried 370 images/s at 3.1 core-s/GB. None was refused, the acknowledgment took 1.35 s at the median
  and 6.0 s at worst, and the caller fell 1.9 s behind. The stream needs 3.5 GB/s of writes. The disk was not measured in that run, so the cause is not known.
- `failover-700mb`, after those 10 GB of writes, had no gap. The worst acknowledgments were 0.104 s at the kill and 0.151 s at the hang. The first is over three times the figure of VM E, and was not repeated.
- The probe with workers gave 962, 953 and 1,049 frames/s. The trials of frames and images with workers that were to follow it failed to start, because of an error in their script, which had not been run beforehand.
  So the figures of VM D remain a single run.

## Repeated on a3707d1

Three runs on a further VM did not reproduce the single run of VM D. Only their ranges were kept.

| Trial | VM D, one run | Three runs |
|---|---|---|
| 800 incompressible frames/s with workers | 803 held | Carried, but the backlog test failed in each |
| 1,100 images/s for 10 s | Held | Held in each, at 1.7 to 1.8 core-s/GB |
| The highest rate of images | 1,241 held | Offered 1,400, it carried 1,009 to 1,115 |
| The worst acknowledgment on tmpfs, alternating with 0.4.0 | | 25 to 29 ms at a kill and 143 to 155 ms at a hang, as in 0.4.0 |

On a shared VM's disk, a hang twice took 0.30 s; 0.4.0 was not run beside it. Publishing VM D's single run as the figure was a mistake.

The encoder's workspace moved from the stack to the heap before these runs. Three noisy alternating runs gave 1.21 to 1.64 ms an image before, and 1.25 to 1.46 ms after.

## The sender that kept 3.4 GB of shared memory

A client's loop ends 2 s after its last sender, and drops its pool. But the stopped helper's table of memories still referred to every arena, and the loop, its streams and its
senders form a reference cycle, so each pool stayed until a full garbage collection. Four senders in turn, each with a buffer of 300 MiB, held 350, 700, 1,050 and 1,410 MiB, and nothing
after `gc.collect()`. Without the helper each holds 350 MiB while it is open, and nothing afterwards. The excess over 300 is the rounding of 9 MB to its size class.

## Mistakes

- One series on an idle VM was lost to an error in the experiment's script, which had been edited after its last local run.
- The synthetic source of `bytes` slices one pool of 41 MB, which a large cache holds. The trials here use distinct buffers, so they are harder than the earlier figures.
