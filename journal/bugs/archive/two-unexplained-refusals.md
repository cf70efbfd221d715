# A refused deletion and refused drafts, which a soak test of 0.3.3 left unexplained

**Found by** an independent tester (a model), once each in a long test, without a reproduction. Neither lost data.

**`run delete` refused an archived run: "no verified export holds 1 attachments".** The deletion's plan leaves out an attachment that another run over the same frames still has on the
receivers, and 0.3.3 verified only the planned ones. If that other run was deleted, or its copy released, between the plan and the request, the registry asked for an attachment that nobody had read.
Since 0.4.0 the audit verifies every attachment. That is a cause with this very message; the tester's log does not show that it was the one.

**Nine drafts were refused with "the attributes or the layout of /entry/frames differ".** A worker does not know where a run ends, so its draft of a short last wedge has the full `frame_count`, and the archiver
compared it with a short outline. Since 0.4.0 the outline has the draft's length in that case. The group's other attributes come from the frames, the registry and the start message, and a draft that differs in those must be refused.
Only one of the nine is known to have been a last wedge.

**Looked for again** with real workers and archivers: eight runs of 115 to 260 JUNGFRAU images, each with a short last wedge, half of them with a declared count, and each deleted at the same time as a reprocessed run
over its frames. No draft and no deletion was refused.

**Tests.** `test_deletion_of_the_other_holder_of_an_attachment_during_the_verification_blocks_nothing`, `test_draft_of_a_short_last_wedge_is_accepted`.

## A master file behind a symbolic link

The same tester saw such a file fail when the working directory had another file with a wedge file's name. That failure is deliberate: HDF5 takes the first file of the name that it finds, and it searches the real directory last,
so the alternative was [another run's pixels](../../decisions/write-once-archive.md#why-a-backup-is-a-set-union). A read can succeed only if the link's name does not resolve in the wrong directory.

| Name in the link | Verdict |
|---|---|
| An absolute path | Not built. A copy of the directory would read the original's files while they exist |
| `../RUN/RUN_data_N.h5` | Not built. A renamed directory no longer opens |
| `.ORIGIN/../RUN_data_N.h5`, through an empty directory that only this run has | Not built. Every copy that omits an empty or hidden directory no longer opens |

Each breaks a common use to serve a rare one, so the manual keeps the limit. `test_file_of_another_run_in_the_working_directory_gives_no_pixels` covers it.
