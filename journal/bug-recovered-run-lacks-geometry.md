# A recovered run exports without its mask and geometry (open)

Suspected by an independent tester (a model), and reproduced. The start message returns with the run, but as `attachment-N`, because
names are stored only in the registry. An export looks for `start.cbor`, and warns that it is absent. A run that the archive has is not affected.

Recognizing the message in the client was considered, and not built: the registry's retention, the archiver and the export audit
also decide by that name, and would disagree with it. A fix must store the name with the object, or let the coordinator read the attachments.
Until then, a reprocessed run that attaches the same bytes as `start.cbor` has the format.

Test, expected to fail: `test_recovered_run_keeps_its_image_format`.
