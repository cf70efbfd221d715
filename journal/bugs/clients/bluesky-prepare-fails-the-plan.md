# The Bluesky device failed plans that it should have continued

**Found by** an independent tester (a model), with a real RunEngine.

| Trigger | Cause | Fix |
|---|---|---|
| A plan with a `name` resumes after a pause | The repeated `prepare` asked for the name of the interrupted run | A name that the plan has prepared gets `.2`, `.3` and so on |
| The API restarts between two points | Only the wait repeated its request | `PUT` and `DELETE` are repeated for 60 s, one at a time, and a `PUT` only while its plan goes on |
| A NumPy value, or `labels=None` | The settings went to `json` unchanged | NumPy values are converted, None is omitted, and the error for any other value names its key |

A name whose settings were withdrawn unused is numbered too. The wait of the interrupted `trigger` still runs, and could not be told from the new one under the same name.

**Tests.** The last three in `tests/integration/test_bluesky.py`.
