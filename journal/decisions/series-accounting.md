# A gateway accounts for lost series and lost settings

## The problem

Nothing in a detector's stream links a series to its settings, or says that a series is missing. Three ordinary events broke the link without a trace: a lost connection,
a restart of the gateway, and a withdrawal of settings whose series was in transit. The options below were compared by reasoning, and only the chosen ones were built.

## Is a series in transit?

| Option | Verdict |
|---|---|
| Mark the first run after every withdrawal | Each aborted scan would fail the first point of the next one |
| Compare `series_id` | The next series has the next id, whether or not the withdrawn one was armed |
| Compare `arm_date` with the time of the `PUT` | It needs two clocks to agree |
| Mark earlier runs when a series arrives without settings | Behind a lagging link, every label can stay shifted by one, so that no series is left over |
| Ask the detector's socket | Chosen. ZMTP 3.1 has PING, and a PONG follows everything in the TCP buffers |

A PONG can overtake the messages in libzmq's own queue, so it counts only if no message has arrived since its PING. A PING is sent only for a withdrawal or after a discard, because a byte that
reaches a closed socket resets the connection, and with it any data that the detector's kernel still had to send. A refused connection counts as an answer, so that a simulator that listens only while it sends keeps working.
The first version probed only at the discard. A fast scan under random faults showed that this is too early: the scan, which does not know of the loss, arms its series later,
and its next `PUT` overtakes that series. So that `PUT` probes again, and holds its settings only afterwards.
It was tested against libzmq through pyzmq, and not against a physical detector. For a JUNGFRAU, the answer of one port suffices, because an acquisition arrives on all of them.

## Where a successor finds the facts

| Option | Verdict |
|---|---|
| The runs alone | They show a skip in `series_id` only once a later series arrives, and know nothing of settings |
| A file on the gateway's host | It works in an outage of the registry, but not for a successor on another host or in a new container |
| A fact of the latest run | There is none before the first series |
| One record in the registry for each gateway process | Chosen, together with the first option. A gateway that still saves its buffer keeps its own record, so its series are not reported as lost |

The record is late by up to 0.1 s, and by the whole of an outage. So the successor subtracts the series that have a run, and the skip in `series_id` covers those that the record lacks.

## Which unknown facts are limits

A limit needs a fact that cannot be known, and an outcome that is refused or marked. The developer (a model) read each Stream V2 row of the guarantees against the code. Nobody else has checked these verdicts.

| Unknown | Verdict |
|---|---|
| The series of an image on several connections; a second series without a unique id; an unreadable date; a changed date | Limits. [Each has its argument](series-by-ids.md#what-cannot-be-known), and the run is paused |
| An early stop before a kill; a long pause | Limits. The run has a gap, or an uncertain count and late frames |
| An endpoint that has never joined | A limit only since [`NAME-refused` warns](../bugs/gateway/unprocessed-series-is-green.md). Before, nothing did so for a series without an armed count |
| A series that was lost as a whole | A limit. No run is wrong, `wait` fails, and the disconnection is logged. A warning in status would have to follow every start of a gateway, because a detector can have taken a series before any of them |
| Settings that were held during an outage | A limit. `wait` fails, and the run claims none of the settings. The reply to the `PUT` warned only of the unchecked name, and now also of the missing record |
| An image that passes a start message on the only connection | A limit without a mark. TCP keeps the order, so only the detector can do that, and the messages equal those of each healthy run with repeated ids |
| A repeated `series_unique_id` whose start message is lost | **A known issue**, because the run is silently mixed. A pause would cover only the runs without a constant date that continue after an interruption, not every healthy run. It was not added, because it would stop the processing of each such run of a detector that keeps the protocol |
| That the only connection lost a message, before a kill during an outage | No row of its own. It changes an outcome only after the previous case. Without a unique id, the gateway pauses the run before it sends a further image |
| A series in transit, without PING or inside the detector | **A known issue**, because the next point's `wait` succeeds. To distrust such a peer would discard the next settings, whose own series is then in doubt, and so on for the whole scan. To send it a PING regardless risks a closed connection, which loses images |

## A warning after every lost connection

A second reader objected that a wholly lost series is marked only in part: if no series follows, or none with a known id came before, only the log shows the lost connection. A warning in status until the next series was considered, and not built.
A detector that is switched off after a healthy series ends its connection in the same way as one that drops a queued series, and so does every simulator, so the warning would follow the last run of each healthy shift.
Settings that await their series do show the loss, because `wait` fails. One silent case of this kind was a bug, [a reader's orderly stop](../bugs/gateway/stopped-reader-lost-messages-silently.md).
