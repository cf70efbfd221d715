# Which images the gateway drops

The gateway dropped whichever image did not fit. In overload the buffer stays full, so drops scatter, and each one blocks a wedge.

| Option | Outcome |
|---|---|
| Leave it to the sender: `on_overflow="refuse"`, and no budget in the gateway | Each of up to two dozen senders would need its own buffer, and a series has no sender during a registry outage |
| After one drop, drop the rest of that wedge | Simple, but it drops images while there is room. After a short stall, `--exclude-gaps` would have processed them. A wedge that breaks near its end also frees little, so the next one breaks too |
| The sender's rule across one budget: an image of an intact wedge displaces unsent images of broken wedges | Chosen |

Unsent images are in two places. Those of a series without a sender are in the gateway's queue, and are freed at once. A raster
scan in overload keeps its whole backlog there. A sender frees its own on another thread, and the reader waits for that.
The first version did not wait, and admitted the image on an overdraft of 1/32 of the buffer. On a loaded host it broke an intact
wedge: several images arrived before the sender's thread ran. With small frames, each of those requests also gave up a whole batch.

In a total outage the rule gains nothing until the end, because each new wedge displaces the partial one before it and then
breaks too. It loses nothing either, and the wedge that arrives when the outage ends stays whole.

`python -m benchmarks.gateway_overload`, one run each: 600 kB images, receivers that take 300 a second, and a buffer of 1.5 s.

| Load | Limit | Whole wedges before (0490d7a) | After |
|---|---|---|---|
| 110% | 91% | 21% of 116 | 91.3% of 149 with the overdraft; 90.6% with the wait, and 91.3% with 300 kB images |
| 200% | 50% | Not measured | 50.0% of 36 with the overdraft; 63% of 90 with the wait, but the loaded host offered only 177% |

The first two runs showed 97 and 98%, above the limit. At a load average of 70 the benchmark's process could not keep the
detector's rate, so there was little overload. It now prints the load that it offered; the old version's run predates that.

## Faults found beside it

| Fault | Now |
|---|---|
| After the power loss of a gateway's host, its session stays open until the registry notices. A successor took the refusal as final, and put the rest of the series in a new run without a start message | It waits, for 30 s or until half of the buffer is used |
| An `--attach` file on a hung mount blocked the run until the buffer overflowed, and then the exit. A lost attachment cost a continuation 30 s each | The same limits, then the run lacks it |
| Images without a start message joined any run with their ids: that of another detector with no unique id, or an earlier series without `series_date` | Endpoints, the armed count and any repeated image are evidence too |
| An open run of a killed gateway was never finished if the next series reused its ids | The finisher compares chains, and keeps examining a run that is in use |
| Any unexpected exception in a writer ended the gateway, without that series' buffer | It is logged and retried |
| SIGTERM gave up the buffer 60 s into an outage | 10 minutes, as in a sender |
| `user_data` past the CBOR limits lost the start message or the image | The reader skips that value without recursion |

`--exclude-gaps` excludes before it finishes a run, and again afterwards. With only the second, a gateway killed between the two calls
would leave a finished run with blocked wedges, which its successor does not examine.

## One queue for sender and gateway

The gateway had its own copy of the sender's rules. Both now use `SendQueue`, and the gateway keeps only the budget across its series.
The sender's copy searched the whole queue when a wedge broke, which would stall a reader behind a backlog of 200,000 batches, so the shared one
keeps a bitmap of its intact frames and searches from the end. The gateway now sheds the oldest image of a broken wedge, not the newest.
At 110% load, 90.6% of 149 wedges stay whole, as before.

The gateway's exclusions, described above, were replaced: see [gateway-connections](gateway-connections.md).
