# Images

## The problem

A NumPy frame was opaque bytes: `to_array` failed, DIALS and CrystFEL could not read it, and the disk capped one machine at
about 200 frames/s of 9 MB. The aim was 1,100 modelled photon-count images a second on one 32-core VM, decoded by workers.

## One representation

`send_image` writes a Stream V2 image message, and `ImageFormat` a start message. A smaller private header would have needed a
second parser, a second wedge file writer and a field in the registry. This way the registry and the receivers did not change.
The extensions are three-dimensional arrays, more element types, and `modules`, `underload_value` and `image_format` in the
start message. The byte string of the pixels always has a four-byte size, so the header is known before compression.

The start message holds its creation time, for NXmx. `create_run(exist_ok=True)` therefore compares formats, not checksums.

## The codec

Milliseconds of CPU for one modelled 9 MB photon-count image, best of 15, at a load average of 27:

| Library | Compress | Decompress | Verdict |
|---|---|---|---|
| `bitshuffle` 0.5.2 | 6.5 | 4.7 | No wheel for Python 3.13. It starts an OpenMP team in every calling thread, and allocates its output |
| `imagecodecs`, a Python loop over blocks of 1 MiB | 6.6 | 3.7 | A GIL handover for each block |
| The same over a detector's blocks of 8 KiB | 12.4 | 9.6 | Half the speed for gateway images |
| `dectris-compression` | - | 1.4 to 2.0 | The fastest decoder by far, but it was built from source here, and cannot compress bslz4 |
| The bitshuffle library in `hdf5plugin`, through `ctypes` | 7.7 | 3.9 | **Chosen**: no new dependency, one call an image, into our buffer |

The price is that hdf5plugin does not promise to export these symbols, so its major version is pinned. The first guess,
`bitshuffle`, would have broken the installation on newer Pythons. Blocks of 64 KiB give a ratio of 10.8 against 10.2 for 8 KiB.

The C decoder trusts the size of each block, so Python checks them first. That is 4% of `to_array` for our 138 blocks, and
11% for a detector's 1,100. Not building a list of offsets gained about one point.

## What limited the rate

The first version reached 221 to 261 images/s on an idle VM, with 3 of 32 cores busy in the sender. Without a network, the same
threads did 2,000/s. Wrong guesses: that `np.copyto` held the GIL;
that one thread held the GIL for long (py-spy found it free 85% of the time).

`/proc/PID/syscall` showed the caller asleep on the GIL's condition variable and on its mutex. Across runs, the rate was about
9,000 divided by the number of thread sleeps for each image, so a contended handover costs about 0.11 ms on these VMs. Each
row adds to the one above; `copy=False`, a store that discards, 1,100/s offered, half of the machine used by other jobs, one run:

| Change | Sleeps an image | Images/s |
|---|---|---|
| Each image is a batch of its own | 24 | 427 |
| Stripes of 8, handed over together and in order | 11 | 831 |
| Copy the payload to the pool without releasing the GIL | 9 | 887 |
| One `sendmsg` for the batch instead of a `sendfile` for each image | 8 | 1,092 |
| Stripes of 16 | 6 | 1,091 |
| Checksums in pieces that keep the GIL | 6 | 1,053 |

With the default `copy=True` the best of these gave 842/s, because the caller's copy takes 0.95 ms. Copying in rows of 2 KiB to
1 MiB was slower than one `memmove`, and a fresh array cost 15 ms in page faults, so arrays are reused. Helper threads were tried.

On the idle VM these changes gave only 406 to 441/s, with disks and workers. With a store that discards and no workers,
`copy=False` gave 898 to 1,100/s, and `copy=True` 625 to 650 without extra threads, 600 to 620 with one and 568 to 577 with two.
Although 77% of the cores were idle, the threads waited in run queues for about as long as each image took: a thread that is
woken for the GIL seems to be placed behind one that compresses. The helpers were removed.

Scheduler settings were then tried on a busy host, by mistake without stripes (`copy=False`, images/s, three runs): none 211 to
435; each encoder pinned 307 to 470; encoders on cores of their own 393 to 665; nice 10, 264 to 317; a 50 ms slice 253 to 379.
Only separate cores helped, and a library should not pin its caller's threads. The `SCHED_IDLE` runs were void, because they
inherited the affinity of the previous trial.

Stripes for all frames of this size doubled the latency on capped links, so only images get them. Their effect on images over
capped links has not been measured. Alternately on an idle VM, 1,100/s offered for 5 s, `copy=False`, disks and ten workers:

| Stripes of 16 | Gaps | Median latency, ms | Peak with `copy=True` |
|---|---|---|---|
| Alone | 1,009 (busy host), 0, 0 | 641, 281, 234 | 535, 507, 544 |
| With checksums that keep the GIL (**chosen**) | 0, 0, 0 | 121, 91, 140 | 399, 552, 341 |

In these runs the last result came 5.2 to 6.3 s after the last frame. One cause: importing h5py runs `uname`, so each worker's
first wedge counted as having had a subprocess, and its commit waited 5 s. That is fixed, but was not measured again on an idle
VM. `copy=True` reaches half of the aim. Encoders in separate processes would avoid the GIL, and have not been tried.

## A second attempt at 5.8 times compression

The guess was that the caller's serial copy is the limit, and that a parallel copy would remove it. The first half is right: the copy
takes 1.3 to 1.4 ms (mean 1.7), against the 0.91 ms between images, and `copy=True` gives 538 to 552/s. The second half was wrong.
All trials ran on idle 32-core VMs, with discarding receivers, ten decoding workers and 1,100/s offered, for 3 to 13 s:

| Copy | Median, mean (ms) | Images/s |
|---|---|---|
| Serial | 1.3, 1.7 | 538, 539, 549 |
| Blosc's native threads at level 0, two | 1.2, 2.0 | 443, 460 |
| The same, four (`experiments/parallel_image_copy.py`) | 1.9, 3.0 | 297, 311, 312 |
| Four, and the caller keeps the GIL | 0.8, 2.8 | 292, 301, 311 |
| Python threads, four | 2.6, 3.5 | 267 |

The second guess was that woken threads queue behind encoders. One run each, images/s:

| Scheduling | Blosc, GIL released | Blosc, GIL kept | Python threads |
|---|---|---|---|
| Copy threads and encoders pinned to a core each | 406 | 341 | 316 |
| And the caller on cores of its own (serial: 552) | 421 | 362 | 383 |
| Pinned, and encoders under `SCHED_IDLE` | 504 | 432 | 441 |
| Pinned, and the payload is copied to the pool without the GIL | 475 | 414 | 474 (three threads) |

None beat the serial copy, and full isolation left the mean near 2 ms, so queueing is not the main cause. A quarter of the copy takes
0.33 ms, yet four pinned native threads took 0.8: waking idle virtual cores seems to cost about as much as the threads save. Other
alignments, `bitwise_or` and copies in rows were within 15% of `memmove`, or slower.

There is a second limit. With `copy=False` and 1,400/s offered, the rate was 985 to 1,077/s with 11 to 13 cores idle, whatever the
scheduling. py-spy, on a busy host, found the GIL held for about 1 ms an image, a fifth of it in the copy of the payload to the pool.
A stream that is the first of its cluster and process reached 706 to 902/s in its 3 to 4 s, and was refused images.

With `copy=False` and 1,400/s offered for 3 s, in three rounds on one VM, images/s:

| Variant | Rate |
|---|---|
| 16 encoders, and the payload is copied with the GIL | 990, 1,113, 1,139 |
| It is copied without the GIL (**chosen**; `copy=True` then gave 568, 633, 606) | 1,038, 1,132, 1,183 |
| 24 encoders; and with both changes | 1,074, 1,135, 1,150; 1,060, 1,130, 1,193 |
| 24 encoders that compress straight into the pool, which would need a slot of 10 MB for each 1.6 MB | 1,053, 1,220, 1,227 |

In an otherwise idle process the serial copy takes 0.79 to 0.85 ms and Blosc's 0.52 to 0.68, so even that leaves little of 0.91 ms.

Blosc's bitshuffle is no faster than the present one (6.8 to 8.5 ms an image against 8.3). Encoders in other processes were not built:
they would lift the second limit, but not the caller's copy.

## Invalid pixels

`to_array` could have applied the mask, but then it would not return what was sent. So one module states the rules, and
files, `find_valid_pixels` and the generated CrystFEL geometry all come from it. Every file has a mask, all zeros if need be,
so that one CrystFEL geometry serves every run. It is gzip data, which needs no plugin, in the smallest type that holds it.

Eight modelled stills with 127 hot pixels (five hits, two blanks and a gap) were read by DIALS 3.26 and CrystFEL 0.13:

| Marked by | dxtbx masks | indexamajig: peaks in a blank; hits indexed |
|---|---|---|
| The mask: one module; a stack of two, one rotated by 180° | 127 | 0; 5 of 5 |
| The value: `int16` minimum, `int32` maximum, `uint32` maximum, NaN | 127 | 0; 5 of 5 |
| The mask, which the geometry does not name (as in 0.1.0) | | 126: a false hit |

A surprise: dxtbx masks NaN, yet `dials.stills_process` then found 4 to 7 spots where it had found 140 to 175. The likely cause
is that NaN spreads through the spot finder's summed-area tables. The export does not decode images, so only the manual warns.

## The preview

A mean over blocks hides a spot, so each preview pixel is the maximum of its valid pixels. White is three times the 98th
percentile above the first. At 2.5 times the 97th, a blank had white pixels. A top percentile would make every blank a hit.

## What the preview costs

`simulate --images photons --rate 300 --frames 2400` ran three times each way, alternately, on an idle 32-core VM with six receivers
and four workers. Acknowledgment p99 was 100 to 105 ms without a dashboard, and 101 to 108 ms with the preview polled twice a second.
No frame was refused. It was not measured at saturation.
