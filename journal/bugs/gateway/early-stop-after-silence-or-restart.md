# An early stop got a false gap if its series had been silent or resumed

**Open.**

**Found by** an independent tester (a model).

**Rule.** A series that ends short of its armed count stores its finish before the gateway calls the registry.

**Symptom.** The registry is down, `end` arrives after 7 of 20 images, and the gateway is killed. Its successor declares 20 frames, and lists 7 to 19 as a gap. The receivers were up, and the gateway had the fact, so this is a bug and no limit.

**Causes.** These come from reading the code.

| History of the series | Cause | What a fix needs |
|---|---|---|
| It had a finish for silence | The writer enters `_save_available_images` again, and waits in `refresh_frame_counts` before it reaches `_store_finish` | The writer must store the finish first. The registry must also look for it, but `awaited_finish_id` is None once the frame set has any finish, so the stored object would be ignored |
| A restarted gateway has resumed it | Its run is no `GrantedRun`, so it has no object id for a finish | The registry must reserve an id for each gateway that resumes a run. The grant's id cannot be reused, because the predecessor may have written it, and an id has one payload |

Both change which finish the registry trusts after a takeover. Neither was tried, because an error there declares too low a count, which hides lost images. The present error lists too many.

**Test.** `test_early_stop_of_an_interrupted_series_keeps_its_count`, which is expected to fail for both histories.
