# A recovered run was exported without its mask and geometry

**Found by** an independent tester (a model). The start message returned with the run, but as `attachment-N`. An export looks for `start.cbor`,
and warned that it was absent. A run that the archive has was not affected.

**Cause.** Attachment names are stored only in the registry.

**Fix.** A reservation gives the start message the run's own id as its object id. No version has issued that id to another object, so a restored
registry reads the name from a receiver's inventory. No stored format changes. An earlier client or coordinator omits or ignores
`start_attachment_index`, and the message gets an ordinary id.

**Rejected.** Recognizing the message in the client: retention, the archiver and the export audit also decide by the name, and would disagree.
Parsing the attachments: a run with the same bytes as `reference.cbor` would get a geometry that it never had. In runs of 0.3.1 or earlier the two
leave the same records, so no exact fix exists for those.

**Still open.** A gateway's continuation keeps the ordinary id on purpose. A restore loses its `first_image_id` with the metadata, so its export would
silently have the angles and times of the first part. `test_recovered_continuation_keeps_its_image_format` is expected to fail.

**Tests.** `test_recovered_run_keeps_its_image_format` and `test_recovered_run_gets_only_a_start_message_that_describes_its_frames`.

**Later.** Fixed: the receivers store [each run's descriptor](../../decisions/run-descriptors.md) with its metadata and the names of its attachments. These tests went with `registry restore` in 0.4.0.
