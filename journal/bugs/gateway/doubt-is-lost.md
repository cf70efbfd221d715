# A gateway's doubt of a run can be lost

| Case | Found by | Cause | State |
|---|---|---|---|
| `run reprocess` of a run that is paused for a check gives a run without a pause or a warning | An independent tester (a model) | The reason belongs to one run, although it concerns the frames | `test_new_run_keeps_the_doubt_of_a_paused_source` is expected to fail |
| The registry is silent for 10 s when a JUNGFRAU's gateway begins to doubt an open run. A wedge can be granted first, and a kill of the gateway loses the pause | A second reader (a model), who rejected it as a limit | Frames must be saved in an outage, and only the gateway's memory has the pause until the registry answers | It has no test yet |

No fix has been tried. For the first, the new run could start paused with the same reason. For the second, the gateway could store the reason on the receivers before the frames, as it stores the finish of an early stop.

**Later.** Both cases are fixed: [a pause holds every run over the frames](pause-belonged-to-one-run.md), and [a doubt during an outage is stored on the receivers](doubt-during-an-outage.md).
