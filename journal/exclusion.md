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

**Reprocessing does not inherit exclusions.** It is the only way to process a frame that arrived after its exclusion.

**Excluded missing frames stay gaps.** Gaps remain the complement of the saved frames. Only `is_complete` ignores them.

## Checks

The simulated user excludes ranges and gaps, and pauses runs, at random times. The history checks that each frame is in the
grant of its wedge's accepted result or is listed, and that no confirmed exclusion is in an accepted result. The first 300
seeds found one bug, in 7 of them: after a takeover, the watermark of a packed run stopped at a skipped wedge.
