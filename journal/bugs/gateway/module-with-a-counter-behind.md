# A module whose counter was behind mixed every frame of a run that nothing marked

**Found by** a second reader (a model) of [the limits](../../decisions/jungfrau-limits.md), who rejected two of them: their "healthy" twins lack the last frames of a module, so a mark would cover no healthy run.

**Symptom.** Without bunch ids, a module whose counter is k lower, and which loses its first k frames, has the same first number as the others. A module that misses every trigger of an acquisition gives the next one its numbers.
In both cases every frame had two exposures and the check `timestamp`, and no run was paused.

**Cause.** Only the first numbers and the intervals were compared. The one trace of the fault, that the module lacks the last numbers, counted as an ordinary loss.

**Fix.** `sls/counters.py` judges each module that lacks the last frames, or the last acquisition, when the acquisition closes.

| Option | Verdict |
|---|---|
| Pause every run in which a module lacks the last frames, unless its timestamps equal the others' | Not built. With `sync 0`, or with timestamps of 0, each lost last frame and each overload would stop the processing |
| Pause only if the timestamps differ by just as many periods | Chosen for the pause. By itself it leaves unsynchronized modules unmarked |
| Warn in the other cases | Chosen. It also marks the missed triggers that no comparison can show: the first one, one after a long pause, and any with timestamps of 0 |
| Pause after an early stop too | Not built. The module that gets the start command first also gets the stop command first, so a healthy one would often lack a frame and lead by a period. Status only warns |
| Pause a run as soon as a port lags by an acquisition | Not built. It pauses healthy fast scans. The rule waits until the port lacks the acquisition that began with its latest one |
| Give every frame after one with `none` the check `none` | Not built. It would still not cover the first trigger, and would void the check for burst modes. The manual now says what `timestamp` does not prove |

An independent tester (a model) found five faults in the first version:

| Fault | Fix |
|---|---|
| A module that is behind still awaits a trigger, so no end message comes, and the finish after the silence was never judged | The pause follows as soon as the armed count is assembled, and every finish has the warning |
| An armed count of 1e9 is unknown, and counted as reached, so an early stop paused a healthy run | A count that is too large counts as not reached |
| One delay of 0.7 s in another reader cleared the earlier acquisitions, and left 14 of 17 mixed runs green | Only four consecutive acquisitions that begin together on all ports clear them |
| A port that lagged by one point and then stalled for 3 s paused 20 healthy runs in mid-scan | Only the last acquisition before an idle time is judged |
| An acquisition whose only whole frame was the first had no period, so a lost last piece gave a false warning | The mean period of the other ports is used then |

Another independent tester (a model) found that the fix for the delayed reader paused 31 of 40 runs of a healthy scan at 10 points a second, whose port was 80 ms late at every fourth point and lost the last one.
One trailing acquisition that nothing had cleared was enough, and below a quarter of the timeout for each point, a punctual port's previous acquisition counted as begun with the last one.
Each port now has `net_trailing_count`, which increases when it trails and decreases when it begins with another module. The pause needs a positive count.
Requiring that the latest acquisition trails was not built, because a short delay of a healthy port at the end would then clear every mixed run. Nor was a majority of all acquisitions, which a long healthy beginning would outweigh.
In 300 seeded healthy scans with up to four delays, mostly near the end, and a lost last point, those with a false pause fell from 76 to 64. In 300 with a missed acquisition, those with an unpaused mixed run rose from 26 to 28: in both new ones, a healthy port lagged by 0.7 intervals, so the shifted port seemed to begin with it. A tolerance of a quarter of the interval gave 70 and 27, and was not kept.
The tester's scan passed 6 of 7 times on an overloaded machine. The failure was not traced; a delay of the last points would explain it.
The tester then showed that a delay in the last point but one still pauses 37 of those 40 runs. Clearing the earlier acquisitions whenever the count falls to 0 would pause only one, but a delay in the gateway could then clear mixed runs again. That false pause is a known issue.

That tester also found that two further triggers, which completed the count of a module that was behind, withdrew the pause of a run with 38 mixed frames of 40. Each comparison replaced the set of such ports, and the last one found no absent frame.
The set now only grows. Withdrawing the pause if the late timestamps are continuous was not built, because the frames may still be mixed, and a false pause needs only `run resume`.

**Cost.** A run is paused in error if a module has lost exactly its last k frames, or delivers them over `--reorder-timeout` late, and has started k periods earlier, to within half of one. The runs of a scan are paused in error if a port lags by k acquisitions and loses the last k, or delivers them over twice `--reorder-timeout` late. Nothing withdraws that pause.
The mark comes at the end, so the run can have results by then.

**What remains unknown.** If the module has also started k periods later, its headers equal those of a synchronized module that has lost its last frames. After an early stop, healthy modules lack last frames too.
If the counters are set equal, or the gateway ends, before the detector is idle, no acquisition closes without the port.

**Tests.** `test_module_whose_counter_is_behind_mixes_no_frame_of_an_unpaused_run`, and `tests/unit/gateway/test_sls_counters.py`.
