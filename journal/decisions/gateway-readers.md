# One series through several processes and hosts

A series had to pass through one process, and so through one host's link: 4.1 to 4.4 GB/s on one VM, against the detector's 9.9.
The detector deals its messages to its connections in turn. So one connection gets `start`, one gets `end`, and no process can know
beforehand which image ids it will get. A sender session owns a partition that is fixed when it opens.

## Options

| Option | Verdict |
|---|---|
| Peer gateways with overlapping sessions | Not built. Two sessions could each get an acknowledgment for other bytes under one number, which a repeated `image_id` causes. Adoption, exclusion and the report barrier all assume one writer. The peers would also have to agree on the run, the skipped ids, the broken wedges and the finish |
| Each host owns a partition, and forwards the other images to their owners | Not built. With N hosts, (N - 1)/N of the bytes cross one more link, which is the resource that the hosts were added for. It needs the same agreement |
| A run for each host | Not built. Wedges would no longer be consecutive images |
| Readers write into shared memory, and one process sends | One host only. The sender's helper process already gives this gain |
| **One leader decides, and readers keep and send the bytes** | Chosen |

A reader reports an image's id, size and checksum. The leader puts that reference where the bytes would be: in the one tracker,
buffer and sender. Only the sender's last step differs: it tells the reader which receiver gets the image, and the reader relays the
replies. The registry, sessions and sealing are unchanged, and so is every rule for irregular streams, skips and shedding. A receiver
verifies the bytes against the leader's checksum, so a faulty reader cannot change a frame.

The price is a leader whose death costs every reader's unsaved images, as that of the single gateway did, and about 630 lines. The
aim was a package that did not grow; none of the old mechanisms became unnecessary. Images under 256 KiB travel to the leader as bytes,
because each reference is a batch of its own. So only their parsing spreads.

## Faults that the design had to answer

| Fault | Answer |
|---|---|
| A paused reader never answers its sends, which would use up the credit and stall the routes of all | After 0.5 s of silence the core parks that reader's batches, and forgets the attempts. They resume when it speaks |
| A dead reader owes an answer for a batch that was acknowledged elsewhere, so that receiver would never be used again | The same step clears every abandoned attempt |
| A timeout that declares a reader dead would destroy images that exist nowhere else | Only the end of the link does. TCP ends it after 5 minutes, or at once if the host has restarted |
| Each reader's streams would divide the receivers' credit further, though one core spends it | They are marked `shares_credit`, and not counted |
| A reader's lost stream, passed on as such, would zero that receiver's credit for all | The reader answers the open copies with failures instead |
| A reader that reaches under two receivers gets no sends, and the membership came only with a send, so it never learned of new receivers | Parked holders get the membership at each tick |
| A host that has left would count as a lagging connection for ever, and no skipped image would become final | The connection of a reader that has ended carries no series |
| Batch ids restarted with each sender loop, so a reader's late reply could have matched a new batch | Sender ids are unique in the process |

What remains: a host that reaches the leader, but whose packets to every receiver vanish, slows all readers for up to 10 s, until TCP ends
its streams.

Images that a killed reader had read and not yet reported were gaps only if a later image arrived. Reporting each id sooner cannot
close that window, because the socket's buffer dies with the reader. So the leader lists every id up to `number_of_images` as a gap,
unless that connection delivers a later image. A dead host closes no link, so a silent reader counts too, after `--silence-timeout`.
If the series was also aborted, images that were never taken are listed as gaps. Without `number_of_images`, the frame count is marked uncertain.

That first covered only readers. A reset of any connection discards the detector's queue in the same way, as does a link that stays down,
and a rejected message may have been the last image. All now reach `SeriesTracker.record_interruption`, or count as silent. An interruption
also applies to a series that a lagging connection opens within 30 s; without that limit, an idle connection would put gaps into every later aborted series.
Gaps up to the expected count were rejected for SIGTERM and for a restart, where a continuation run can get those images: such runs are
uncertain instead. What remains: a series whose start message and images were all lost leaves no run, only the `disconnected` event.

## Measurements

`python -m benchmarks.gateway --discard --endpoints 8`, with 9 MB images on two idle 32-core VMs, three alternating rounds each, in GB/s.
Before the sender had a helper process, one process gave 4.1 to 4.4 on another VM.

| Variant | First VM | Second VM |
|---|---|---|
| Probe, hashing each image after it has arrived | 4.36, 4.03, 4.37 | |
| Probe, hashing in chunks, with two images for each reader | | 4.45, 4.07, 4.25 |
| The same with six (kept) | | 4.60, 4.49, 4.73 |
| A reader process for each connection; the leader on 0.7 cores | 3.53, 4.28, 4.53 | 4.77, 4.57, 4.79; again 4.68, 4.73, 4.94 |
| **A thread for each connection, and the sender's helper process**; 2.2 cores without the helper | 4.48, 5.01, 4.92 | 5.34, 5.44, 5.35 |

The guess was that processes would be faster on one host too, and the first version gave each local connection a reader. They were 8 to 21%
slower in every round, so only joined gateways now have readers. `experiments/reader_process_gateway.py` repeats the comparison, with one
connection left in the leader. The threads also beat the probe, which has no GIL to share, so the interpreter is not the limit here.
What is has not been isolated: the second VM moved 12.8 GB/s without the emitters' hop, from a sender that copies nothing.
The rate across real hosts has not been measured. By extrapolation from its 0.7 cores, one leader may not reach 1,100 images/s.
