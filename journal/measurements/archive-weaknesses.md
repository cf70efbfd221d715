# The weaknesses that the check of 0.3.0 left

[promise-check-0.3.md](promise-check-0.3.md) ends with a list. Each entry could lose data or mislead, so each was taken up again.
Three decisions of [archive-rebuild.md](../decisions/archive-rebuild.md) and of that check are reversed here.

## The first start on an empty mount point

| Evidence | Use |
|---|---|
| `/etc/fstab`, a mount unit or autofs names a mount point that is not mounted | The archiver offers no marker, not even one that it finds there, and creates none |
| Another archiver sees no marker, or another one | Releases stop while that slot lives. It says so in its claim, because a failed job would come after the first release |
| The mount point on which the marker was last seen | The registry keeps it. A host with a deeper mount point names the hidden files and their host |
| That mount point is deeper than the dissenting host's | That host lacks the mount, so releases go on |

The last row answers the earlier objection, that one misconfigured host would stop acquisition. Counting the hosts that confirm a
marker was considered too, but does not help a site with one good host and one bad.

Still open: one archiver, a mount that no configuration names, and no later mount. Its frames are on its own disk, and readable there.

A conflict first lived in its slot, so after a takeover or a lost connection releases ran for the 4 s until that slot claimed again.
It is now in the archive's record, and ends with a claim without it, or one lease duration after the last report, takeover or outage.

## Earlier archives

| Option | Verdict |
|---|---|
| Ordinary scrub jobs | Not built. An archive that hangs would take one slot after the other |
| A thread of the archiver | Not built. It could hold h5py's lock while the interpreter exits |
| One more process, only if there is an earlier archive | **Chosen.** For each run it looks for absent files, and reads one random file, so it has no cursor |

With the marker, a loss is confirmed and critical. Without it, a loss cannot be told from a missing mount, so the run gets a warning
and is not archived. One host's success overrides the failures of others for an hour, or the status would alternate.
A check that hangs for 2 minutes is reported as a failure, by a timer. The runs after it are not checked meanwhile.

## The scrub of the present archive

It now reads unreleased files too, and its two cursors are in the archive's record, at the cost of one small write every 5 s or more.
The first version reset a cursor without that write when there was nothing to scrub, and the simulation's reload check caught it.
It skips a wedge with frames that are yet to be archived: under `--keep hits` its job would write undecided frames whole.

## `is_archived`

It needed a finished run, on the ground that every file can be current without a worker. But a user reads it as "nothing more will
come", so it now needs a drained run. A run without a processor is drained when it is finished. Releases, repairs and `run delete` never used it.

## Smaller ones

| Weakness | Decision |
|---|---|
| A forgotten run that only 0.2.0 described | Status names it. Its description has no cluster id, frame set id or attachment checksums, so adoption could take another cluster's run. `run import` now brings it back |
| A restored run with `on_gap="exclude"` | If every session predates the restore, the finish excludes the gaps, once the archive is adopted and every receiver is up. A sender that had crashed before the restore counts as closed. Reversed in [restore-evidence.md](../decisions/restore-evidence.md) |
| A restored reprocessed run over known frames | It inherited no exclusions, not even reported gaps. One of 4,000 new seeds found that |
| A reprocessed run under its deleted original's name | Refused for images. Those file names belong to the hard links that results name, and the original's geometry is no longer known for a comparison |
| `verify` and discarded frames | It reads the stubs that the registry has recorded. 0.2.0 wrote none |
| Every worker hangs | Confirmed in the model: with wedges of 8 s, health was "ok" for 24 s. With four or more leases the limit is now 1.5 mean durations, and not 3. A run without any result still waits 40 s |
| Results that may be incomplete | Counted in status, and named in a healthy run's summary. No warning, since every undeclared program would have it |
| A click on a fault opened no history | The list is fetched apart from the snapshot, and can be newer. A click on a wedge that the map lacked was ignored, so such a fault is listed one poll later. A failed fetch was always retried |
