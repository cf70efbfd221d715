# Baseline

Commit `8618ed32cc7bed625590e39f330c129eccfec416` ("Mark baseline") is the first on which the main job ran from start to
finish. Later versions are measured against it with this command, whose options stay stable:

    python -m benchmarks.ingest [--frame-size 20000 --gigabytes 3]

One 32-core VM (AMD EPYC, virtio disk, ext4), six receivers on loopback, other work running (load average 10 to 26).

| Frames | Acknowledged | Disk in the same run | Share of the roofline | Receiver CPU |
|---|---|---|---|---|
| 9 MB | 1.60 GB/s | 3.32 before, 3.19 after | 98% | 1.50 core-s/GB |
| 20 kB | 13,400 frames/s | 3.57, 3.36 | 15% | 3.74 core-s/GB |
| 20 kB, again | 19,500 frames/s | 3.03, 3.15 | 25% | 4.08 core-s/GB |

The roofline is half the disk's rate, because each byte is written twice. Large frames were at it from the first run. Small
frames were limited by the sender's Python time per frame: see [small-frames.md](../decisions/small-frames.md).
