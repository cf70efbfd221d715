# Status and exclusions deposed each coordinator in turn

**Found by** independent testers (models), without any fault: 6,000 open runs; the lost senders of 4,096 partitions; two excluded
frames with large numbers; one interrupted series that was armed for 200 million images. Each blocked the event loop for seconds, so
a standby took over and did the same.

| Cause | Fix |
|---|---|
| Each of the 100 runs in a status visited all undrained runs for its workers and their load, and measured the storage again | These figures are computed once for a status |
| Every undrained run was sampled in one tick | A sample covers 500 busy and 500 idle runs at most. Further runs take turns |
| `find_full_blocks` made an array with one element for each wedge | It works on ranges |
| A gap was excluded block by block, and each block went over all earlier ones | One pass. Each block is still its own atomic group |
| The watermark passed skipped wedges 1,024 at a time | The window doubles |
| Each session took its own pass over the missing frames, and sealing compared each session with every other one | Partitions with one period share a pass. The inventories are scanned once for all sessions that have ended |
| One message of a receiver adopted the frames of every lost session | A directive asks for 256 series at most |

Earlier changes had made two of the testers' scripts pass, but only for their exact input. Exclusions far apart still made the array,
and lost partitions that had frames still blocked the coordinator while they were sealed.

**Cost.** Beyond 500 busy or 500 idle runs, trends and overdue frames are noticed later. A run adds to the estimated load only from its first
sample. A claim and a status remain linear in the undrained runs.

**Tests.** `tests/unit/registry/test_bounded_work.py` counts calls and bytes.
