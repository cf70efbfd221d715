# `export cluster` exported a part of a refused call of `add_frame_metadata`

**Found by** an independent tester (a model), at the level of `select_chunks`.

**Rule.** A call is stored whole or not at all.

**Symptom.** A call that spans two blocks writes its chunks, and is then refused, because a concurrent call contradicts it in the first block. If the registry is lost before the orphans are dropped, the export has the second chunk.

**Cause.** Only the registry knew which chunks formed one call. The export decides for each chunk.

| Option | Verdict |
|---|---|
| Take chunks with consecutive object ids and ascending blocks for one call | Rejected. The consecutive calls of a timing system look the same, so one refusal would omit accepted values |
| Record the call's first object id in each chunk, and omit all chunks with the id of a contradicted one | Exact. Not built: it changes the chunk's stored format |

**Test.** `test_cluster_export_omits_every_chunk_of_a_refused_call`, which is expected to fail for a call of two blocks.

**Later.** Fixed: [the registry skips an id after each call](export-fails-for-good.md), and `test_cluster_export_omits_every_chunk_of_a_refused_call` passes.
