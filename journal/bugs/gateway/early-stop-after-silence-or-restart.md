# An early stop got a false gap if its series had been silent or resumed

**Found by** an independent tester (a model).

**Rule.** A series that ends short of its armed count stores its finish before the gateway calls the registry.

**Symptom.** The registry is down, `end` arrives after 7 of 20 images, and the gateway is killed. Its successor declares 20 frames, and lists 7 to 19 as a gap. The receivers were up, and the gateway had the fact, so this is a bug and no limit.

**Causes.** These come from reading the code.

| History of the series | Cause | What a fix needs |
|---|---|---|
| It had a finish for silence | The writer enters `_save_available_images` again, and waits in `refresh_frame_counts` before it reaches `_store_finish` | The writer must store the finish first. The registry must also look for it, but `awaited_finish_id` is None once the frame set has any finish, so the stored object would be ignored |
| A restarted gateway has resumed it | Its run is no `GrantedRun`, so it has no object id for a finish | The registry must reserve an id for each gateway that resumes a run. The grant's id cannot be reused, because the predecessor may have written it, and an id has one payload |

**Fix.** As the table says. The id is reserved only before a further image, which proves that no finish of the predecessor is valid. A count that is too low would hide lost images, which had kept this fix back. The registry never declares less than a sender has accepted, and status now warns of any count below the armed one. A resumed run costs one more call of the registry.

**Test.** `test_early_stop_of_an_interrupted_series_keeps_its_count`, for both histories.
