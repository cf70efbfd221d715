# Stages

## Problem

Indexing only the hits took `run reprocess --hits-only` for each run, by hand and after the hit finder had finished. That call takes
a snapshot of the results, so it cannot follow a run that is being collected.

## Decision

A stage is a reprocessed run with two additions (`registry/runs/stages.py`).

- **A gate.** A full wedge without a result of the parent is in `awaiting_parent`, not in `ready`. Nothing is stored for that: a load
  builds the stage as any run, and then moves the wedges. They stay in `full`, so retention counts them as unprocessed without a new
  rule, but not in the backlog, so no health rule asks for workers or reports a stall.
- **An exclusion in the parent's commit.** It has the reason that `--hits-only` uses, so grants, results, exports and discards need no
  change. It is in the same transaction as the result.

## Where the non-hits are stored

One million frames, wedges of 100, 10% random hits, one stage. `pass_result_to_stages` was called directly for each wedge, once, on
a shared machine; times are process CPU time for the last 1,000 commits.

| Option | Bytes for each commit | CPU for each commit | In etcd at the end | Verdict |
|---|---|---|---|---|
| Records of 2^18 frames, as other exclusions have | 18,485 | 399 µs | 4 keys, 129 kB | Too many bytes: each commit rewrites up to 32 kB |
| Records of 4,096 frames | 838 | 149 µs (143 µs for the first 1,000) | 245 keys, 375 kB | Chosen |
| Derive them from the parent's results at each load | 0 | not built | | Packing and the deletion of the parent would each have to write them out first, and the frames of a stage's accepted result would depend on another run's records |
| One record for each wedge, merged when the parent is packed | about 100, estimated | not built | | Needs a second mechanism to track and merge the records |

The records are not packed, so a takeover loads 245 keys for each million frames of a stage. `Run.add_exclusion` searched all
excluded frames for empty wedges; it now searches only the wedges that change.

## Other choices

- **The parent's other exclusions are copied with their own reason.** As non-hits, `--keep hits` could discard frames that nobody has
  examined once the parent is gone. The copy follows the parent's record and is repeated after a takeover. In the other order, a
  takeover could leave the stage without a frame that the parent still has.
- **A stage without its parent gets the remaining wedges whole.** Waiting would break the third promise, and skipping would call
  unexamined frames non-hits. It needs no stored flag: the parent is absent. If the parent returns from the archive, the wedges that
  had a grant meanwhile stay whole.
- **The id of the frame set is reserved between those of the parent and the stages.** The first draft allocated it at creation, above
  the stages. Recovery takes the nearest collection below a frame set to be its run, and the handling of damaged records takes only
  runs above a frame set to reprocess it, so an undecodable stage would not have protected its frames.
- **A gap that only the stage excludes still blocks it**, because the parent's wedge gets no result. The first version left such a
  stage undrained for ever, and the second called it complete. It is now drained, and the gap counts as blocking.
- **Attachments are stored again for the stage**, as for a reprocessed run, so that either run can be deleted alone.
- **The parent's `is_archived` covers its stages.** At first it did not, so status said "archived" while the indexing results were only
  on the receivers, or did not exist. `is_drained` and `is_complete` still describe one run, because readers of its results wait on them.
- **In groups, a stage's result without `hit_frames` counts each frame as a hit.** It counted none, so an indexer that only reports
  crystals had no indexing rate. This affects no discard. If the parent passed on a whole wedge, its blank frames count too.

## Lag

A local cluster of three receivers of 96 MB with `archive --release --keep hits`; three runs of 600 images of 500 kB at 43 to 55
frames/s, wedges of 20, 41% hits; the example hit finder with two slots and the fake indexer with one. The machine had 32 cores and a load of
about 200. A client polled both statuses every 20 ms, and noted when each watermark passed each wedge. The lag includes the indexer's time.

| Run | Wedges | Median | Maximum |
|---|---|---|---|
| 1 | 30 | 0.12 s | 0.60 s |
| 2 | 30 | 0.10 s | 0.36 s |
| 3 | 30 | 0.11 s | 0.39 s |

## Checks

Simulation seeds from 1,000,000,000 on have one or two stages, and lower seeds keep their schedules. The oracle takes the parent's
accepted result from the store, and there the attempts of one wedge disagree about its hits.

- **Found in 2 of the first 300 seeds:** a gap that only the stage excluded left it undrained for ever, because its wedge awaited a
  blocked wedge of a drained parent. It now waits only for wedges that are full in the parent.
- **Wrong guesses of the oracle.** A result can be packed in the transaction of its commit, so that no wedge record shows it. And
  a forced deletion of the parent gives up its hits, as for any run, so the stage's own results then decide what is discarded.
- **Not checked:** the grants of a stage that returns from the archive before its parent. Readers in `qualify` do not poll a stage.

On that cluster, each group's hits and crystals equaled the simulator's. `merge` gave the same figures after a SIGKILL, after the release of
the results, and after a registry restore that forgot the run.

## A stage that returns before its parent

Seeds 1001015416, 1001020892 and 1001039653 failed with "promise 3: run-N.index has results for [0, 1], expected [0, 1, 2]" or
the like. The oracle was wrong. In each, a restore forgot both runs, the stage returned from the archive before its parent, and the
operator excluded a gap from the stage alone. The registry attached the stage to the returned parent, so the gap blocked that wedge
in both runs, and status reported it. The oracle treated such a stage as permanently without a parent, and expected a result.

If the parent's record is in the store, the audit now expects a result for each wedge that has a result of the parent, or a durable
grant or result of the stage. Removing the stage from `orphan_ids` instead would reject the grants made while the parent was absent.

## Open

- After a restore, a parent's `frame_count` for each group omits the discarded non-hits: one run showed 255 hits in 255 frames, not in 600.
- The gateway stores the start message once more for each stage before the run exists. That delay is not measured.
- `get_status()` without `gap_limit` lists every range of non-hits, about one for each hit.
