# Four known issues of the archive and of results are limits

Each had a test that was expected to fail. Each wishes for something that no implementation can give without breaking a promise, so the test now
checks what the product does instead.

## The first archiver cannot recognize an empty mount point that no configuration names

Take two hosts with equal mount tables, configurations, directories and registries. On one the operator means the local directory, and on the other will
mount a file system over it tomorrow. The archiver has the same inputs on both, so it acts alike, and on the first it must release, or acquisition stops.
A delay does not help, since the mount can come after any delay. A marker made in advance could be made on the wrong disk too.

Once the mount hides the marker, nothing is written or released, status says so, and copying the hidden files to the mount repairs it. Until then, the only
copy of the released frames is on that host's local disk.
`test_frames_that_were_released_to_an_empty_mount_point_are_reported_and_can_be_moved`. See also [the first report](../bugs/archive/first-archiver-on-wrong-disk.md).

## A wedge whose result has lost both copies is not computed again

A reader may have seen the result, and the registry cannot know that none has. A processor need not be deterministic, and a result has its own token. A second
accepted result would therefore let two readers see different results of one wedge, which promise 2 forbids. Accepting it only if it has the same bytes would
help only deterministic processors, and would retry the others for ever. This is an exception to promise 3. Status is critical and names `run reprocess`, whose results belong to a new run.
`test_wedge_of_a_lost_result_is_not_granted_again`.

## One open dataset of a master file cannot read more wedge files than the process has descriptors

HDF5 opens a source of a virtual dataset at its first read, and closes it with that dataset. Nothing that a file can hold changes that, and nested virtual datasets
behave alike ([details](../bugs/workers/master-descriptor-limit.md)). Stored results name one file for each wedge, so there cannot be fewer files. A wedge behind a link file
needs two descriptors. The read fails, and never returns wrong pixels; a reader that reopens the dataset, as dxtbx does, reads everything.
`test_more_wedge_files_than_descriptors_give_right_pixels_or_an_error`.

## `iter_results` stops at a lost result while a receiver is down

The receiver that is down may have got a copy after its last inventory, from repair or from a worker's failover. The registry and the other receivers are in the same
state whether or not it did. If it did, yielding a later result gives the caller a cursor past a result that will return, and a caller that resumes there misses it for
good. So the iterator raises at once. `export results --allow-incomplete`, which has no cursor, takes the later results ([details](../bugs/clients/iterator-stops-at-loss.md)).
`test_iterator_that_finds_a_loss_yields_the_intact_records_first[True]`.
