# A second reading of the last changed tests, the limits and three promises

**Read by** a second reader (a model), who wrote none of them. It continues [the earlier readings](second-reading-of-changed-tests.md), which end at c35b01df. "Run" marks a verdict from real processes; the others come from reading.

## The tests

No change had to be undone.

| Change | Verdict |
|---|---|
| [A stopped gateway's processes](thread-reused-the-pid-of-a-reader.md), in 924f9973 | **Stricter.** Both versions accept a zombie. The old one also accepted a process whose main thread had ended while others ran, and the new one does not |
| [The earlier archive's files](stop-between-manifest-and-master.md), in 84902531 | **Looser, and accepted.** The two tests no longer show that a SIGTERM leaves the master file current. That was never promised, and `test_outdated_master_file_blocks_the_deletion` requires the refusal. Their own assertions are unchanged. But the manual did not say that an archive which is left in that state stays so, and now it does |
| [The lease client](stale-commit-missed-its-successor.md), in c8cfa500 | **Stricter.** It adds a commit, and the checker is unchanged. If the registry fails during the new wait, the client omits its last commit, but then repeats the whole behavior with another lease |
| The mutation `skip-token-check`, in 0d245924 | **Accepted.** It removes one more guard, so it is easier to catch. Without that, it did not produce the fault that it names for an inline result |
| [The tooltip](tooltip-vanished-before-its-measurement.md), in d063843e | **As strict, and both were too weak.** Run: without the listener of the pointer, the new test fails. Without the code that keeps the tooltip on the page, *the old and the new test both pass*, because their three wedges are in the middle of the row. The test now tries the whole row, and fails then |
| The other commits after c35b01df | They only add tests |
| The two restorations in d0b30e3e, and the random error in e3d0b407 | Sound. Each only adds a condition, or restores the input that the test's name requires |

## The limits

A row counts if the fact cannot be known, *and* the outcome is refused or marked, or a mark would have to cover every healthy run. The rows that the earlier readings accepted were read again, and still count.

| Row | Verdict |
|---|---|
| A backup's old master file | **It counts by the exception, but its condition was false.** Run: after the copy, h5py showed an old label and no exclusion, without a mark. The file has the bytes that were right before, and no code of ours runs between the copy and that read, so a mark would be in every master file. But the row said that this lasts "until wedgeline next reads that directory". `run delete` read it, refused, and left it outdated. Only a job, an export or `migrate` writes it again |
| Both copies of the membership, or the head, are damaged in every member | **It is no unknown, and is rightly listed as not survived.** Run, with real etcd: nothing is served, and after a reset `export cluster` returns every frame. The page omitted the cost: the reset's dump is refused in the first case and absent in the second, so the results are gone unless an earlier dump or the archive has them. `cluster check` names a damaged head only after about a minute, and until then says that etcd has no quorum |
| Packages that the worker has loaded before a Python processor | **It does not count.** Run: two workers with different copies of `xxhash` gave one run both results, without a mark. With `rich`, which the worker does not load, the run was marked. The worker could read those files, so the fact can be known. It concerns `attrs`, `cyclopts`, `msgspec`, `pyroaring`, `python-json-logger`, `typing_extensions`, `uvloop` and `xxhash`, and not NumPy. It is now a known issue, with `test_package_that_the_worker_has_loaded_before_the_processor_has_a_digest`. No fix was tried: recording those packages at the start would also mark runs whose processor uses none of them |
| A series of which nothing was saved | It counts, weakly. A detector that is restarted while it is idle gives the gateway the same events, and the log has them in both cases. No run or status claims anything about that series |
| The first overflow of slsReceiver | It counts. The row omitted that shedding begins later without timestamps, or with some values of `rx_zmqhwm`. That loss is marked too |
| `sync 0` | It stated a fact in place of an unknown. The unknown is whether `sync` is set, which no header says, so it counts by the exception |
| The first table of the JUNGFRAU | Its introduction said that no such run is paused, and two of its rows said when one is |

**The table "Deliberate limits" mixed three kinds of row**, none of which gives a wrong answer. It is gone.

| Rows | They are | Now |
|---|---|---|
| The trials beside a slow receiver, the wait of a large repair, and the stop of `iter_results` | Unknowns that cost only time, each with a proof | In "What cannot be known" |
| Descriptors in HDF5, a hang of DIALS, and an interrupted `cp` | The behavior of other programs, which fails or is reported | In "Limits of other programs" |
| The share of finished runs, and results outside a run's directory | A policy and the scope of a promise. Nothing is unknown | In the pages of operations and of the export |

## The conditions of promises 1, 4 and 5

| Condition | Verdict |
|---|---|
| 1: "Frames leave the receivers only on your command" | True, but vague, because an archiver releases frames by itself. It now names the three commands, and the read-back that precedes them |
| 4: a wedge counts if it "has no frame left after your exclusions" | **False.** Run: a stage's watermark passed two wedges without a hit, and nobody had excluded anything |
| 4: "any frame that is saved in it afterwards" is late | **False, and weaker than necessary.** Run: a frame that was saved after an undeclared finish and before the grant was processed. Only the grant makes a frame late, in any wedge, and a declared count refuses frames past it |
| 5: a lost series is reported "if the gateway has recorded it, or if a later series shows the skip" | True. It read as if a running gateway could lose a series in this way, so it now names the two causes |

## The installation

On d063843e, `make demo` passed in a fresh clone. The README's trial, an image run through `peakfinder` and its export passed from a wheel and from a git URL, each in a new environment.
Every command of the tutorial passed, apart from those of CrystFEL and DIALS, which were not run. So did the examples of the Python API, images, workers, stages, labels, added metadata and the HTTP API.
