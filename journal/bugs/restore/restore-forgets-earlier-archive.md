# A restore forgot the frames of an earlier archive

**Found by** an independent tester (a model). After a change of `DIR` and a restore, a run returned from the new archive and was "Complete" with 0 of
40 frames.

**Cause.** Only the present archive was adopted, and nothing in it named the earlier one.

**Fix.** A run job writes `RUN_earlier.json`, with the released frames that only earlier archives hold. Listed frames that the registry has forgotten
keep the run awaiting adoption until wedge jobs have copied them. If that fails, status names the directory.

**Rejected.** Scanning the earlier archives of the dump: it can lack them, and one that hangs would block every run.

**Cost.** Forgotten frames are copied to the present archive. For a restore that precedes a run's first job there, see
`bug-restore-after-directory-change.md`.

**Tests.** `tests/faults/test_earlier_archives.py`.
