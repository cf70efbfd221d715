# A recovered run exports without its mask and geometry (open)

Suspected by an independent tester (a model), and reproduced. The start message returns with the run, but as `attachment-N`, because
names are stored only in the registry. An export looks for `start.cbor`, and warns that it is absent. A run that the archive has is not affected.

Recognizing the message in the client was considered, and not built: the registry's retention, the archiver and the export audit
also decide by that name, and would disagree with it. A fix must store the name with the object, or let the coordinator read the attachments.
Until then, a reprocessed run that attaches the same bytes as `start.cbor` has the format.

Reading the attachments would be a guess too. A run with a start message as `start.cbor`, and one with the same bytes as `reference.cbor`, leave the same
records on the receivers, and the second would get a geometry that it never had. So no exact fix exists for stored runs. For new runs it needs the names on
the receivers, which changes the stored format and was not built.

Test, expected to fail: `test_recovered_run_keeps_its_image_format`.
