# Seventeen contradictions of the manual

**Found by** an independent reader (a model), who listed every promise of version 0.4.1 and compared the pages with each other.
A contradiction ends in one of two ways: the product is fixed, or the page that was wrong is. A promise was narrowed only where the behavior is deliberate, or where the fact cannot be known.

| The pages said | Outcome |
|---|---|
| A fault never costs a right answer, but the README listed ten wrong answers | The sentence now covers the faults that are survived, and points to the others and to the open bugs |
| `peakfinder` fails on raw JUNGFRAU values, or leaves them unclassified | It leaves them unclassified. One page was wrong |
| A malformed mask fails the wedge, or leaves the frames unclassified | The first holds for `--command`, and the second for `peakfinder`. Both pages say so |
| A stalled client costs only itself, but 32 of them delay other readers for 2 s | The second is true. The limit of 32 bounds the threads, and a stalled reply stops counting after 2 s. The architecture page says so. New frames never wait for it |
| A small result ends in five failure domains, but a small part stays in etcd | The second is true, and the guarantee has that condition now |
| The watermark needs a result for each wedge, but passes some without one | It passes a wedge whose frames are all excluded. The definition says so. A corrected count can also leave it above `wedge_count`, because it never falls |
| `--frame-count` never changes, but grows while partitions are open | The help was wrong. Refusing those frames would lose them |
| No result is visible before its wedge is saved, but a finish without a count processes a short wedge | Whether a silent sender has more frames cannot be known. The later frames are saved and listed as late, and the promise says so |
| No saved frame is lost, but `--keep hits` discards some, and a released frame has one copy | Both take an operator's command, and the promise names them. A lost result is not computed again, because its wedge would have two |
| A stale commit is always refused, but not by a registry that was rolled back | That fault is listed as not survived, and the first sentence of the page no longer covers it |
| Nothing is dropped silently, but a killed gateway could lose a series without a record | The product was fixed: it reports lost series and skipped frame numbers. The promise names the remaining condition |
| The results of two programs never mix, but an unseen file can change | The product was fixed to mark other packages and programs. The page claims nothing for what a worker does not see |
| Frame numbers prove which pieces belong together, but a module can miss a trigger | The product was fixed to compare timestamps. The page says that only bunch ids prove it |
| A saturated spot counts once, but not beside a gap | The product was fixed |
| 512 receivers are allowed, but 200 made the coordinators replace each other | The product was fixed. 192 receivers have run with a lost failure domain and no takeover, and 512 only in a model |
| `--keep hits` needs a verdict of every run with hits, or of every run | The second is true, and the help says so |
| `registry recover` loses nothing, or only if no survivor's disk is an older copy | The second is true, and every page has the condition |
