# Two queues grew for as long as a fault lasted

**Found by** a review (a model), by reading. Unit tests confirmed both.

| Queue | Grew with | Fix |
|---|---|---|
| A receiver's protected repeats | Each repeated write during a registry outage | The repeats of one series between two syncs share an entry. That can only lengthen a protection |
| The gateway's link to a paused reader or assembler | Each change of the routes or the open acquisitions | Beyond 1,024 queued messages, only the latest of each such type is kept |

**A wrong guess.** The review also named the tasks for a hung disk. The periodic ones already skip such a disk, and its other tasks are bounded by its segments.

The growth of a receiver by 20 MB an hour had [another cause](idle-threads-were-kept.md).

**Tests.** `test_repeats_during_a_registry_outage_share_one_entry_and_stay_protected` and `test_link_backlog.py`.
