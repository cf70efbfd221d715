# A sender on a busy host: repeating late pieces

## The problem

Taking a tenth of the CPU time in bursts of 3 ms cost `send_image` 56% to 75% of its rate on a contended VM, where a plain probe lost 7% to 23%. In the run at full size, the whole tail was one sender
whose host was short of CPU. [The thread team](native-sender.md) made each image a fork and a join, dropped a thread whenever the caller had waited for 1 ms, and regained one in 32 jobs.

Machine L is 16 cores of a shared Zen 5 VM, and has no cluster unless stated. The VMs named by numbers are fresh 32-core Zen 3 VMs with six discarding receivers and 12 decoding workers. Compare only within a table.
A figure is one trial of 2 to 4 s unless semicolons separate runs.

## The cause

| Machine L, images/s | Quiet | A tenth taken | Half taken |
|---|---|---|---|
| Version 0.4.2, and the mean number of its seven threads that it still used | 2,558; 7.0 threads | 1,881; 5.9 | 512; 0.7 |
| The same, never dropping a thread | 2,850 | 2,153 | 755 |
| The new team, waiting for every piece | 2,512 | 2,006 | 697 |
| The new team, repeating late pieces | 2,534 | 2,474 | 1,133 |

Both suspected causes are real. **The wait is the larger one**, against my guess that the shrinking was. An image has 1.4 ms of work, so a thread loses its CPU during one image in twenty, however many threads share that work.
The caller then waits for 3 ms, which is as long as eight images take. Shrinking does not make that rarer, and only removes threads.

## The options

| Option | Outcome |
|---|---|
| Never drop a thread | A small gain, in the table above. It still loses a quarter for a tenth |
| **The caller repeats a late piece** | Chosen. On VM 1 with a tenth taken, waiting gave 765 images/s, and repeating 968 to 999 in four variants |
| Copy the image, and encode several copies at once | The copy is a fork and a join too, and takes as long as the encoding, because both are bound by reading 9 MB. See the final figures |
| Interrupt the late thread, by a signal or a restartable sequence | Not built. Neither reaches a virtual CPU that the hypervisor has stopped |
| Read the array through a system call, which survives freed memory | Not built. It adds a copy of every image |

`python -m experiments.late_pieces` runs the waiting, the repeating and the copying variant.

### Why a late thread is harmless

A late thread still holds addresses in the caller's array, in a scratch buffer and in a buffer of the pool. The job's owners keep all three alive until its last call has ended, and a scratch buffer with a late call is not reused.
A late encoder may read pixels that the caller has changed, but its output goes to that scratch buffer and is ignored. A late copy checks, between each load and its store, that the job has not returned. So it writes at most 256 more
bytes, which are the bytes that the caller's repeat has written too. Jobs that may be late have at most 1,024 calls in all, and beyond that the caller waits.

A reference keeps memory alive only if NumPy or a `bytes` object owns it. A mapping can be closed, and a vendor's buffer freed, whatever refers to it. **For such arrays the caller still waits**, and loses as in the third row above. It keeps a balance of the time that
the threads have saved it and the time that it has waited, and works alone while that is negative. The price for owned arrays is that `ndarray.resize` raises while a thread is late. A weak reference makes it raise even with `refcheck=False`, where it would free the memory.

A stress run of 27,000 jobs on an overloaded machine overwrote and freed each array after its call, closed mappings, and raised `KeyboardInterrupt` 2,100 times. 600 jobs had a late call, and every payload was right. It showed that the pool's finalizer, which
was Python code and now also ran in the caller, could swallow the interrupt. The finalizer is now native.

## Polling

| Machine L, milliseconds for each image, three runs | One computing process on each core | Three on each |
|---|---|---|
| Version 0.4.2 | 2.2; 1.2; 1.2 | 5.4; 2.9; 3.6 |
| Polling without yielding, which used two to four times the CPU time of the next rows | 0.9; 1.4; 1.0 | 4.3; 5.0; 3.9 |
| Yielding | 0.8; 2.6; 2.0 | 5.0; 4.8; 3.7 |
| **Yielding, and sleeping for twice an absence** | 0.7; 1.2; 1.4 | 3.4; 3.0; 3.8 |
| The same, for eight times | 1.3; 0.9; 0.9 | 4.2; 3.1; 3.7 |

A thread that yields to a computing process is away for a whole time slice, whereas one that is woken preempts it. I first chose plain yielding from one lucky trial. The factor is now four. The `PAUSE` instruction and `SCHED_BATCH` for the streams' threads gained nothing on VM 2.

## The senders of the run at full size

Their samples showed something that bursts on one machine do not model. Whatever the hypervisor took, from one to five of eight cores, such a VM received 1.1 to 1.6 cores in all, and fell behind when that was not enough. So the host seems to ration the whole VM, and then **more threads cannot help;
only less CPU time can.** The sending process, with the scenario's own copy and digest of each frame, used 9 to 13 ms for each image there. A job now gets only as many threads as make it shorter than a quarter of the caller's pause. At 69 images/s the caller works alone.

| Machine L at 69 images/s, two runs | CPU milliseconds for each image | Duration of the call |
|---|---|---|
| Version 0.4.2 | 3.7; 3.7 | 0.8 ms |
| Repeating, and waking every thread | 2.8; 2.7 | 0.7 to 0.8 ms |
| Repeating, with threads by need | 1.7; 1.7 | 1.6 to 1.7 ms |

The cost is that longer call: a caller that computes between its images can lose up to a sixth of its rate. With four cores and half of their time taken, a call took 3.6; 4.2 ms before and 4.0; 3.5 ms after, of the 14.5 ms that it may take. So bursts never reproduced the lag of that run.

## The serial time

On VM 2, an image takes 750 microseconds at the peak: 325 to encode, 75 to join, 175 of Python in the caller and its detector, and 175 of waiting for the GIL. That wait is as long as the CPU time of the sender's loop and of its registry client, so the two hardly overlap with the encoding.

| Change | Gain by itself |
|---|---|
| Jobs that are built once and reused, with their policy in native code | From about 1,120 images/s on VM 1 to 1,300 on VM 2. The VMs differ, but the Python time fell from 270 to 175 microseconds, and the other parts were equal |
| **Joining in the encoding job**, in a buffer that suits the previous image | VM 4, means of two trials: 1,106; 1,185; 1,196 became 1,147; 1,276; 1,158. That is within the noise, where I had expected 15%. Images of 2.1 MB went from 1,531; 1,673; 1,721 to 2,515; 2,803; 2,507, so it stays |
| 16 threads in place of 12; pieces of 128 KiB | None: 1,333 and 1,305 against 1,361. Twelve threads already read 30 GB/s |
| The caller polls for the GIL | 2% to 4% on VM 3, and it needs a private function of CPython 3.11. Dropped |
| The loop pauses for 3 to 6 ms between passes (`LOOP_PAUSE` in `experiments.sending_variants`) | 0% to 6% for images, and up to 14% for arrays. It delays every acknowledgment, and arrays still miss their rate. Dropped |

## Frames as `bytes`

The copy into the socket was the third pass over memory. `vmsplice` had [lost earlier](../measurements/tcp-tuning.md) because each call released the GIL, but a stream's thread no longer has it. With splicing, on VM 2, 1,011 frames/s became the 1,097 that were offered,
and the sender's 0.73 core-s/GB became 0.36. The socket now refers to the caller's pages, so a payload stays alive until its receiver has answered, and a connection that ends earlier discards its unsent bytes. Where pipes or `vmsplice` are unavailable, the thread copies as before.

## Final figures

Runs alternate with version 0.4.2. VM 6 was slower than the earlier ones. Its virtual CPUs waited for the host for 112 s in the first run of 0.4.2, and for 24 s in the first run of the new code, so that pair favors the new code.

| VM 6, images/s | Version 0.4.2 | Now | Aim |
|---|---|---|---|
| 1,100 offered | 812; 1,041; 1,070, for 30 s. None held | 1,096; 1,100; 1,100; 1,100; 1,100, for 60 s. All held | Five of five: met |
| The peak for 5 s | 783; 1,005; 1,037 | 1,026; 1,174; 1,234 | |
| The peak with a tenth taken | 356; 529; 422 | 914; 1,026; 1,010 | |
| That loss; the probe's loss in the same runs | 55%, 47%, 59%; 7%, 6%, 2% | 11%, 13%, 18%; -5%, 3%, 9% | At most 5 points more: **missed** |
| 1,250 offered | | 1,069; 1,137; 1,191. None held | 2,200 hold: **missed** |

| VM 5, no workers, per second | Version 0.4.2 | Now |
|---|---|---|
| 1,100 `bytes` of 9 MB offered for 10 s, and the number refused | 1,024, 310; 960, 963; 994, 605 | 1,098; 1,099; 1,098, and none refused |
| 1,100 arrays offered for 6 s | 588; 773; 798 | 778; 832; 741: **missed** |
| Images of 8 kB | 9,464; 11,061; 11,220 | 9,397; 11,472; 9,629 |
| Images of 131 kB | 3,647; 3,978; 4,214 | 3,757; 3,863; 3,959 |
| Images of 524 kB | 2,735; 2,943; 3,252 | 2,714; 3,052; 2,937 |
| Images of 2.1 MB | 2,056; 2,593; 2,653 | 2,745; 3,271; 3,012 |

| VM 6, `experiments.late_pieces`, one run: milliseconds for each image, and of CPU time | Quiet | A tenth taken | Half taken |
|---|---|---|---|
| Repeating | 0.33, 4.0 | 0.46, 5.0 | 1.29, 7.1 |
| Waiting | 0.32, 3.8 | 0.57, 5.6 | 2.07, 9.7 |
| Encoding copies on eight Python threads | 0.78, 11.4 | 0.87, 10.4 | 1.38, 7.5 |

In that one run, without a cluster, repeating lost 28% for a tenth, far more than on machine L before the join moved into the encoding job. A late piece now costs the timeout of the join and a second job. The two joins were compared
only with a cluster, on VM 4, where with a tenth taken they gave 1,012; 1,077; 1,021 apart and 1,056; 1,110; 973 together.

## What stands in the way

- **The loss for a tenth.** The caller is one serial thread, so it loses the whole tenth, and also the time for which the GIL's holder is preempted. The probe is bound by memory, has idle cores, and loses less than the tenth.
- **2,200 images/s** leave 0.45 ms for each. The caller must have read the array before it returns, which takes 0.3 ms at the 30 GB/s of these VMs, and Python and the GIL take 0.35 ms more.
- **Arrays.** The copy takes 0.35 ms, and the sender's loop needs the GIL for 0.5 to 0.6 ms for each frame of 9 MB, since each is a batch. A profile shows that time spread over the whole interpreter. Larger batches, or a loop without the GIL, would be needed.
- **Memory that Python does not own** still makes the caller wait.
