# The two ids select the run

## The problem

Version 0.3.3 assigned a message to a series from its ids, its `series_date`, the `arm_date` of nearby start messages, and the positions of the
connections in the detector's round robin. It closed a series by the same evidence, and a finished run refused later images, which then went to
`NAME-part2`. Each wrong guess had been answered with a further rule. The tracker had 683 lines, and six known issues remained: images in the
neighbouring series, a series in two runs, a run finished short without a warning, and a store-only series with a processor.

Neither kind of evidence is a fact. Some detector software omits `series_date` or sets it for each image, `arm_date` is approximate, and a PUSH socket
skips a connection whose queue is full.

## The decision

1. The ids select the series. After a restart they select the run, by its metadata.
2. The count is declared only when the armed images have arrived, or when every connection has delivered `end` or a later series. Anything else is an
   undeclared finish, after which the run still takes images. A wrong guess about silence then costs at most one processed wedge's late frames.
   "What the first design got wrong" has the later corrections.
3. A run without a start message has no processor. The start message holds the mask, the geometry and `store_only`, so any other choice is a guess.
4. If the ids are proved to repeat, the gateway trusts only the order of a single, uninterrupted connection. It pauses every other run with those ids, with
   a reason that status shows, and gives new ones no processor. The assignment of their images is still a guess, but it is shown as one.

Continuations are no longer created. Stored ones need no conversion, because `first_image_id` keeps its meaning.

## Results

`tests/unit/gateway/simulation.py` runs the real parser, tracker and writers against runs in memory. `schedules.py` deals four series of up to 12 images to
one to three connections, with lagging and skipped connections, lost, repeated and reordered messages, SIGTERM, SIGKILL, outages, silence and aborts.
`experiments/compare_series_trackers.py 10000` gave both versions the same schedules, each with its own finishing rules. The figures count schedules.

| Broken invariant | 0.3.3, unique ids (5,965) | 0.3.3, repeated ids (4,035) | Now, both |
|---|---|---|---|
| An image that arrived is in no run | 0 | 0 | 0 |
| A run mixes two series without a warning, though both start messages arrived | 0 | 914 | 0 |
| A series that can be told apart is in several runs | 2,078 | 117 | 0 |
| A store-only series has a run with a processor | 194 | 89 | 0 |
| The start message arrived, and the series' run lacks it | 76 | 0 | 0 |
| An image arrived after it was reported as a gap | 14 | 0 | 0 |
| A certain count hides images that were sent | 4 | 0 | 0 |
| Every armed image is saved, and the count is uncertain | 2 | 0 | 0 |
| **Any of these** | **2,157** | **1,081** | **0** |
| A run mixes two series within the limits below | 0 | 149 | 6 |

The splits of 0.3.3 include the continuations that it created on purpose, after SIGTERM or silence. The price of the new rule is that 3,324 of the 4,035
schedules with repeated ids end with a flagged run, many of them with a correct assignment. None with unique ids does. Nine mutations of the new code each
break an invariant within the first 300 seeds. The schedules assume that no message overtakes a whole series, that no start message overtakes another,
and that a single connection delivers `start` before its own `end`.

The rate was measured with `benchmarks.gateway --discard`, alternately, on a 32-core machine whose load was 45 to 87, so only large changes would show.

| Images | Before | After |
|---|---|---|
| 9 MB, GB/s, three runs | 1.62 to 2.74 | 2.05 to 2.53 |
| 2 kB, images/s, six runs | 91,000 to 157,000, median 146,000 | 90,000 to 156,000, median 139,000 |

Checksums for the proof of repeats cost about 0.2 µs of the 7.5 µs that a 2 kB image takes.

## What was tried and dropped

- **A start message after `end` on its connection as proof of a repeat, for any number of connections.** With one reordered pair it split and flagged a
  series with unique ids. That, and a start message that a restart had separated from its images, gave 42 false alarms in 1,794 schedules. With several
  connections the ids now decide both cases.
- **Checksums of the first 1,024 bytes**, shortened to 32 bits in a Python loop: the 2 kB rate was 10 to 17% lower in three of three runs. Slicing and hashing
  448 bytes of a 2 kB message costs more than hashing all of it (128 against 86 ns), so the prefix is now 4,096 bytes, and the loop is a `map`.
- **Checksums of whole images** were not built. They would add a second pass over each 9 MB image to the connection's thread. Images that differ only after the
  prefix reach the sender, whose comparison flags the run.
- **Comparing start messages by their bytes.** Version 0.3.3 promised one run for endpoints whose start messages agree in `arm_date` and serial number.
- **Waiting for `--silence-timeout` whenever a connection has not delivered `end`.** Only one connection of an endpoint gets it, so every early stop would
  hold its last wedge for five minutes. The undeclared finish comes after `--reorder-timeout` unless a connection is known to owe a message.

## What the first design got wrong

Independent testers found seven wrong answers, and a reviewer an unsound proof. The schedules above had missed them, because they had no reader that joins
late, and no invariant about wedges that are processed too early. The table in "Results" is of those first schedules.

| Wrong assumption | Consequence | Rule now |
|---|---|---|
| The connections that the leader has now are all connections of the series | A restarted leader declared 30 of 40 images, and the run was complete. The same held for a joined host that stopped in mid-series | An endpoint without a reader stays a carrier. Each run records `joined_endpoints`, and a listening leader declares no short count before it has read those of its latest run |
| An undeclared finish fixes nothing, so it can be given freely | It releases the short last wedge. SIGTERM, `end` on one of several connections, and a start message on one connection after a restart each cost up to 99 images their processing | Only `--silence-timeout` gives it while an image can still arrive. The guess `_is_lagging`, and the reports of silent connections that fed it, are deleted |
| A finished run needs nothing from the next gateway | A run that was finished undeclared stayed uncertain after the next series | The successor declares it, if its finish reason says that no `end` had arrived |
| An interruption concerns every later series | After one reconnection, each series that was disarmed without an image listed all armed images as gaps | It ends, for each connection, with a series that the interrupted connection has delivered since |
| Only a start message orders two series | With four connections, a series of three messages stayed uncertain | Any message of a started series does, if it follows by more than `--reorder-timeout` |
| `series_date` is no fact, because some detectors set it for each image | Two series shared a run without a flag, which 0.3.3 had separated | The images themselves show whether the date is constant. If it is and then changes, a restart does not resume the run, and a running series is flagged |

The price of the second rule is the one for which "What was tried and dropped" had rejected it: with several connections, the last wedge of a series that was stopped
early waits for the next series or the timeout. A delay is the lesser cost. Series with all their images do not pay it, also after a restart, because the
resumed run supplies the armed count and the saved images. A change of the date does not split a running series, because a detector with a coarse date for each image
would then get a run for each second. Such a detector is [flagged wrongly](#what-cannot-be-known). Parsing and tracking a small image, in three runs on a loaded machine, took 3.3 to 3.4 µs
before and 2.3 to 3.0 µs after the change. With a date for each image, which now ends each batch, it took 63 to 65 µs before and 76 to 85 µs after.

The schedules now have joined hosts that stop, are killed and join late, and the invariant that no image follows an undeclared finish without silence. They found four
more defects. The start message of a lagging endpoint hid the last images that a killed gateway had received from another. The refusal run of an ambiguous series was not flagged. A reader that rejoined its endpoint did not count as interrupted, although the detector may have dropped images meanwhile. And a successor did not find the
armed count of a run whose start message had come late. They also had a defect of their own: a restart kept messages that the endpoint had queued before an `end` that it
had already delivered, whereas a PUSH socket discards those.

Of 6,000 new schedules, two still break an invariant, as they did before these changes. Both have one connection and repeated ids. In seed 3292 an image overtakes its start
message, which is the last limit below. In seed 3363 a duplicate arrives after its series is declared, and the run is flagged needlessly
(`test_late_duplicate_does_not_flag_the_run_of_one_connection`). [Recorded facts](#recorded-facts) has the fix.

One case of the second rule remained, which the next section resolves. The registry kept the request of an undeclared finish, and applied it again whenever the last sender closed. So after a silence
in a series, a later stop of the gateway in that series released a short wedge too (`test_sigterm_after_an_earlier_silence_leaves_the_run_open`).

## Recorded facts

Those corrections left three defects. Each broke one rule, and the fix is for the rule. The rejected options were rejected on paper.

### A fact about a run must outlive the process that learned it

A run is unordered if only their ids have assigned images to it. It must be flagged when those ids are proved to repeat. The gateway kept the unordered runs in a
set in memory, and after a restart it inferred from its own number of connections whether the latest run was one. So with one connection, a run that had been
resumed, and also one whose connection had been interrupted, could hold two series without a flag.

| Option | Verdict |
|---|---|
| Flag every earlier run when the proof follows a restart | It pauses correct runs of one connection after each restart |
| Infer a resumption from the run's sessions or its finish reason | A guess: an idle writer also opens a new session, and an interruption opens none |
| Store it in the metadata | Metadata is immutable, and the fact arises after the creation |
| `MarkUnordered` sets `has_unordered_frames` in the record of the frame set, before the next image is sent | Built. The set and the inference are deleted |

The mark belongs to the frame set, because a reprocessed run takes the place of a deleted original. It is never cleared. Only the first proof reads the marks: after it,
the metadata has `are_ids_repeated`, and each writer flags its own run. So a run that a user has checked and resumed is not paused again by each further series,
and the lookup needs no status call for each earlier run.

The price is one registry call for each unordered run. With several connections it follows the creation, which needs the registry anyway. A series on one connection
that becomes unordered during an outage of the registry keeps its images in the buffer, because to send them first would lose the fact in a kill. The first version waited
without a bound. One reconnection during a long outage would then have dropped images of any detector, also with unique ids. So the wait ends when the buffer is half full, as that for
an attachment does, and the mark follows before the finish. A gateway that is killed in that interval leaves no mark. Its successor gets the same messages and the same record as after
an ordered series, so that is a limit: the only other choices are to drop images, or to flag the run of every killed gateway.
Runs of version 0.3.3 have no mark, and get one only if a gateway resumes them.

### A finish after silence describes only that silence

The registry applies a stored finish again whenever the last session ends. That is right for a user's finish: a sender that returns gets its short last wedge processed.
The gateway's finish states only that no image had arrived for a time, which the next image refutes. Applied again, it released a short wedge whenever the
gateway's session ended in that series: at SIGTERM, at SIGKILL, and when an idle writer gave up its thread.

| Option | Verdict |
|---|---|
| Every new session deletes an undeclared finish | The close of a missing sender would no longer declare the count, which the manual promises |
| A new session deletes a finish with `may_lack_last_frames` | An import and users' programs pass it too, and the last wedge of their further senders would wait for ever |
| The gateway's close says that the series continues | A killed gateway sends no close |
| The request states `until_next_sender`, and the session that opens the run again deletes it | Built. A request without it, before or after, keeps the stored finish |

A writer also opens a session only to report gaps, which used to rely on the repetition. It now repeats its finish after each sender
(`test_gap_report_after_an_undeclared_finish_leaves_the_run_finished`). The schedules had missed the defect because their cluster in memory never repeated a finish.

### Only an image that a run gains can make it ambiguous

A duplicate after the declaration opens a series without a start message, which is unordered, and resumes the run. With repeated ids that flagged the run, although
it gained nothing. A duplicate after `end`, in a series that was still open, did the same. Now neither counts while every such image has an id that the run already has.
No guess is involved: if the bytes differ, the sender's comparison flags the run, and a new id flags it before that image is sent.

### Results of the three fixes

The same 6,000 schedules, before and after the three changes together:

| Schedules | Before | After |
|---|---|---|
| A correct run of one connection is flagged (seed 3363) | 1 | 0 |
| An image overtakes its start message, which is a stated limit (seed 3292) | 1 | 1 |
| Two series share a run within the other stated limits | 2 | 2 |
| Any run is flagged | 2,028 | 2,026 |

The first two defects occur in no count above, so scripted tests cover them, in memory and with real processes.

## An unreadable date is not an absent date

A review of the code found two cases in which a changed constant `series_date` was ignored. Scripted schedules then reproduced both: `A0 A1 A2 B3 B4 B5` in one run without a flag.

At a restart, `find_constant_date` returned None both for "no constant date" and for a saved image that it could not read within 2 s. It now raises for the latter. The options were compared on paper.

| Option | Verdict |
|---|---|
| Retry the read before the run gets an image | Acquisition would wait for a receiver, and for ever for a lost frame |
| Retry in the background | The run is processed meanwhile, and a kill loses the pending check |
| Start a new run | It splits a correct series, and the second part has no start message |
| Record the date in the registry | It avoids most false alarms, but needs a new request and field, and a run whose record was not written still needs the flag |
| Resume the run, and pause it with its own reason before it gains an image with a date | Built (`test_resumed_run_is_flagged_if_its_saved_series_date_is_unreadable`) |

The price is that a correct run is paused, also with unique ids, if its first or last saved image is unreadable at the restart. `run resume` ends that. An unreadable image in
`has_other_image` needs no such rule, because the sender compares every repeated frame.

On an ordered connection the date was not consulted, although a detector that omits `end` and `start` interrupts no connection. A change of a constant date now flags any run
(`test_change_of_a_constant_series_date_flags_the_run_of_an_ordered_connection`). The price is that a coarse date for each image now pauses the runs of one connection too.

## What cannot be known

The gateway observes only the messages of each connection, in their order, and the ends of connections.

**That an endpoint exists, if no reader has announced it.** A leader gets `start, 0, end` of a series that is armed for two images. Either the detector was stopped
after one image, or image 1 waits at another endpoint, whose reader has not joined. The start message does not name the endpoints, so the messages are equal, and to wait
for the second history would leave every early stop uncertain. The leader therefore declares the count, and stores image 1 in `NAME-refused`
(`test_endpoint_that_no_reader_has_announced_looks_like_an_early_stop`). An endpoint is known if its reader has joined this leader, or if the latest run records it. A run
omits an endpoint that had been without a reader for `--silence-timeout` at its arming. That is a choice, without which no endpoint could ever be removed.

**That a series existed, if the gateway was killed before it had created the run.** A tester saw eight short series without a run or a report after SIGKILL. On a
machine with a load of 180, with one and with four connections, eight series of three images all had their runs after 0.5 to 0.6 s, and 60 after 4.0 to 4.6 s. A kill within
0.14 s left none. One after 0.49 s left two. A start message makes its series ready at once, and nothing discards a ready series, so such messages were in the killed
process or in the queues of its connections. The successor gets the same messages as if the detector had never sent them; `series_id` need not be consecutive.

**Whether a silent series will continue.** A pause between two triggers and an abort whose `end` is lost give the same messages until the next one. `--silence-timeout`
is the user's statement of the longest pause. Images after a longer one are saved, and reported as late if their wedge has a result.

**Which series an image belongs to, if the ids repeat on several connections.** One connection delivers `start, 0, end, start, 0, end`, and the other delivers
image 1. Either the first series had two images and the second was stopped after one, or the reverse. Both histories give the same messages, however long the
gateway waits, and `series_date` is optional. So both runs are flagged (`test_repeated_ids_on_a_lagging_connection_are_flagged`). Wedges of the first run may
have been processed before the second start message arrived. To prevent that, the gateway would have to hold back every image while any connection lags, also
with unique ids, and one paused reader would then overflow the buffer.

**That the ids have repeated, if no evidence arrives.** A gateway gets `start, 0` of series A and is killed. Its successor gets `1, end`. In one history those
are A's messages. In the other, A has ended, and series B with the same ids has sent its start message and image 0 meanwhile. The messages are equal if `series_date` is
absent or set anew for each image, and look like the latter if A has only one image. A gateway that refused or flagged the second history would do so for every restart, which is the
first history. So the images join A's run (`test_first_repeat_without_any_evidence_gives_the_messages_of_one_series`). The same holds for images that fill a
gap or follow an undeclared finish when B's start message is lost. Three things narrow it: images past a declared count are only stored, a run is flagged at once if
earlier runs show that its ids repeat, and it is flagged afterwards if any gateway later gets the proof, because the registry
[records that the run is unordered](#recorded-facts)
(`test_resumed_run_is_flagged_if_its_ids_repeat_after_a_further_restart`).

**Whether a date that was equal and then changes is a coarse date for each image.** Images 0 to 2 have one date, and images 3 to 5 a later one. Either the detector's clock has
advanced in one series, or `end`, `start` and images 0 to 2 of a second series with the same ids are lost. The messages are equal, so the run is flagged. After a restart, if the first
and the last saved image share a date, the rest goes to a run without a processor (`test_restart_takes_series_date_as_evidence_only_if_it_is_constant`).

**That the only connection has reordered an image across the start message of a series with the same ids.** `start, 0, start, 0, 1, end` is the same whether
image 1 is the second series' own or the first one's late image. It goes to the second series. If that series has an image with the id too, its run is flagged.
Likewise an image that overtakes its own start message goes to the first series (`test_only_connection_is_trusted_to_deliver_no_image_before_its_start_message`).
