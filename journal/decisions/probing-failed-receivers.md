# A failed receiver is probed in the background

## The problem

In [the main job](../measurements/main-job.md), the median fetch rose from 0.57 s to 1.2 s when a failure domain went silent, and stayed there. A reader tried a
failed receiver last for 5 s. A worker that takes 12 s for a wedge has always forgotten the failure by its next read, so each wedge paid the silence timeout of 1 s.

## The options

| Option | Outcome |
|---|---|
| Avoid the receiver for longer, or with a backoff | Not built. Some reads still wait, and a receiver that has returned is avoided for minutes although it has the frames cached |
| Send the coordinator's view of liveness with each grant | Not built. It changes the protocol, and misses a receiver that only this host cannot reach |
| Keep the receiver last until a handshake in the background succeeds | Chosen. It records a fact, and needs no new message |

## The result

Six receivers on tmpfs, of which one is paused with SIGSTOP. A client reads 100 frames of 1 MB every 5.2 s. Old and new ran side by side on a loaded VM.

| Seconds for a read | The first | The five later ones |
|---|---|---|
| Before, three runs | 1.10; 1.10; 1.19 | 1.08 to 1.21 |
| After, three runs | 1.13; 1.11; 1.34 | 0.08 to 0.19 |

It has not been repeated on separate hosts. A receiver whose disk hangs still completes handshakes, so it is asked again every 5 s, as before.

Two earlier trials showed little. With 50 kB frames neither version ever waited, probably because the paused receiver was first for none of them. On the VM's busy disk the second copies took about 1 s to read, with or without the wait.
