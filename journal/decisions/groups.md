# Groups

Separating light from dark took a script that joined DIALS's output to the HDF5 metadata. Status, the merge and exports all need
the group of each frame, and must count each frame once.

## Who finds the value

| Option | Outcome |
|---|---|
| The sender reports it with each frame | Not built. Status would know unprocessed frames too, but the value would have to pass through the frame log, packing, adoption after a sender's death and row recovery, and receivers do not parse frames |
| Each reader parses the frames | Not built. A merge would read every frame, and released ones from the archive |
| The worker commits it with the result | Chosen. One result for each wedge gives exactly-once counts without a new rule |

The price is that frames which a processor skips are read after it, whole, because receivers serve no part of a record.
Those reads do not count towards the result's completeness.

The collector took 63, 112 and 120 µs a frame (three repeats of 10 wedges of 250 frames of 1.8 MB, at a load average of 260 on 32
cores). Two alternating groups add 673 bytes to the record of such a wedge. A run without `group_by` parses nothing, and stores one
more byte in each result and each summary. No end-to-end rate was measured.

## Limits

Status names 64 values. A takeover loads summaries and results by key, so "the first 64" could have changed with it. The registry
therefore decides at the commit, and stores with the result what it adds to each named group. Loading is a plain sum that decodes no
bitmap.

A result keeps up to 256 values, because a merge or export of the 65th value should still be right. Without a bound, a key such as a
timestamp would put 15 MB into the record of a wedge of 100,000 frames, and one etcd transaction allows 4 MB for it. With it the
estimate is 250 kB, so a page of results has 100 entries instead of 1,000, under the message limit of 32 MB.

`(no value)` and `(other values)` are ordinary keys, so that sums over `groups` are right. Escaping the values that equal them
keeps the mapping injective. A key of None would not survive JSON or a metric label.

## Export

A filtered result has the wedge index and token of the whole one. Treated like any export, it would have let `run delete` remove the
other groups' only copy, because the parts of a CrystFEL stream are verified by their own checksums. The index names its group,
`ResultFile` gives no part of such a file, and its location is not recorded.

DIALS writes one experiment list and one reflection table for many frames, so files cannot be selected whole. The rows are selected
in the MessagePack table, without DIALS. Shoeboxes have rows of several sizes, and are left out.

## A wrong guess

Crystal counts alone seemed enough to define "indexed". DIALS counts a frame as indexed if its integration fails, so the groups would
not have summed to the `indexed` counter. `indexed_frames` covers that case.

## Open

- The simulation and `qualify` create no run with groups. Takeovers and packing are covered by the registry's unit tests.
- A processor that marks no `hit_frames` has no hits in its groups, and so no indexing rate, even in a stage.
- The archive's result index does not hold the groups. The wedge files have the metadata from which they follow.
