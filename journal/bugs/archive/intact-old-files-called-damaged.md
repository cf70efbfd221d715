# Intact files of 0.2.0 counted as damaged

**Found by** an independent tester (a model), who upgraded a cluster with a released run.

**Symptom.** `verify` listed the frames as lost if the images had JSON text as `user_data`, and `run delete` refused a run of float32 images.

**Cause.** A file without a checksum was compared with what the present writer makes of its frames. That writer parses JSON text, rounds the
valid range to the pixel type, stores the mask in tiles (so every detector over 128 pixels a side was affected), accepts the block size 0, and masks
an image with a corrupt block. The only fixture had small uint16 images with a CBOR map, which shows none of these.

**Fix.** `formats/legacy_files.py` compares by the rules of the version that wrote the file: metadata and limits as they were then, the file's own
channels and images, and no chunk shape of a dataset whose values are compared. The rules come from the differences between the released
sources and the present ones. It now also compares the title with the sample name, the times if `arm_date` defines them, and the length of `frames/bytes`.

**Cost.** The earlier rules must be kept. Nothing can verify the title of a file without images, or times that came from the writer's clock.
An export rewrites an old file of a gateway's continuation run, because its angles and times are those of the wrong image.

**Test.** tests/compatibility/test_legacy_files.py, on files that the sources of 0.1.0 and 0.2.0 wrote from ten such inputs.
