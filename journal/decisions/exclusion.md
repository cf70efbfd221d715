# Excluded frames

## The problem

One missing frame blocked the 99 others of its wedge for ever, and a detector cannot send it again.

## Decisions

**A result does not store its excluded frames.** An exclusion is refused for a wedge that has a result, and revokes an open
lease first, so the run's bitmap restricted to the wedge is exact. Skipping the completed wedges silently was rejected:
the user would believe that a bad frame is out of the results.

**A wedge whose frames are all excluded gets no result.** The other options were to grant it with no frames, which gives
an external program an empty list, and to accept an empty result for it, which every reader of results would have to
parse. The watermark passes it. Failed frames extend an open run, and a finish may cut them off again, so an empty wedge
is skipped only once a saved frame or the frame count shows that it exists; otherwise the watermark could end up past the
last wedge.

**Reprocessing inherits only the exclusions of frames that are still missing.** At first it inherited none, because it is the
only way to process a frame that arrived after its exclusion. Every reprocessed run then blocked on the gaps that the user
had already given up. A frame that has arrived since is not missing, so both needs are met. The oldest run also passes on
its later exclusions of gaps, or a run that reprocesses a live acquisition would block in the same way.

**Excluded missing frames stay gaps.** Gaps remain the complement of the saved frames. Only `is_complete` ignores them.

## Which gaps are final

Three partitioned senders that each called `finish()` and `exclude_gaps()` in turn had 202 of 600 saved frames processed,
under a green status. "Not pending" meant "no open session", which is also true before a sender has started. The same held
for a crashed partition, for the buffer of a sender that a finish had just sealed, and for frames that await adoption after
a restore. `exclude_gaps` now omits the first two kinds, and waits for the others.

| Option for a partition without a closed sender | Verdict |
|---|---|
| Refuse the call | Every sender but the last would raise |
| List its frames as pending in status | A crashed partition would no longer show a gap |
| Omit its frames until the run is finished | Built, but not enough: `finish(600)` from the first sender finishes the run at once |
| A frame count from a sender's own client gives up no other partition | Built. One stored flag. `stopped_early`, or a count from anybody else, clears it |
| Store the request, and apply it after a timeout | Rejected on paper: a guess about how late a process can start |

No rule can know that nobody will send a frame. So each exclusion stores which of its frames were gaps, and status warns
when one of those is saved.

## `on_gap="exclude"`

The exclusion is written directly after the report that names the gap, and is repeated after a takeover. A timer would
have been simpler, but a run could then be drained with a gap for 40 ms, and `wait_until_complete` would raise. Deriving the
exclusions from the reported failures needs no write at all, but a reprocessed run must then store which failures it does
*not* exclude. One record for each reason would be rewritten for each gap: about 26 kB, 11 times a second, at the end of
a run of 1.32 million frames that lacks 1% (computed, not measured). Records therefore hold blocks of 2^18 frame numbers.

## Last frames that leave no gap

With the registry down, 100 frames were acknowledged, the sender died, and both receivers returned on older disks. No
surviving byte shows that those frames existed, and the registry cannot tell an older disk from a restart. It does know
that two failure domains restarted while the session had unreported frames. A frame count that is derived after that is
marked as uncertain, and status warns until somebody confirms it. The price is a false warning after a power loss that
also kills the sender, unless the run has its expected count. Blocking the finish was rejected: the gateway is unattended.

## Checks

The simulated user excludes ranges and gaps, and pauses runs, at random times. The history checks that each frame is in the
grant of its wedge's accepted result or is listed, and that no confirmed exclusion is in an accepted result. The first 300
seeds found one bug, in 7 of them: after a takeover, the watermark of a packed run stopped at a skipped wedge.
