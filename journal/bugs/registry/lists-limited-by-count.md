# Replies were limited by count, so long lists failed for good or were cut silently

**Found by** an independent tester (a model), as four bugs.

| Symptom | Cause |
|---|---|
| With 50,000 gaps and a stage, a run could never be listed, exported, reprocessed or archived | One status had 50,000 ranges in each list of each stage, each with its reason, and exceeded 32 MiB |
| A restarted gateway retried for ever with 40,000 gaps, and lost the rest of its series | The same reply |
| An import skipped 30,000 saved frames, and was complete | Only three of the five lists were paged. `late_frames` ended at 50,000 ranges, and the manifest took it for whole |
| Results of wedges of 100,000 frames with `group_by` could never be listed | A page had 100 results of any size. A packed part had 1,000, and could exceed 256 MiB |

**Fix.** The lists of one status share 2 MiB, and `truncated_lists` names each that omits entries. One client function fetches any such list, also a stage's, as pages of roaring bitmaps.
The coordinator then builds no object for each range. Pages of results, runs and statuses, and packed parts, end at a number of bytes. A request over 32 MiB is refused before it is sent; it used to time out.

**Option not taken.** A separate type for a whole list would have changed the type of every status field that programs read. Without `gap_limit`, a status now has whole lists instead.

**Cost.** A list past about 3,000 ranges comes from a later moment than the counts of its status. `get_status()` of a parent now also builds every range of its stages, at about a microsecond each.

**Test.** `tests/unit/registry/test_whole_lists.py`.
