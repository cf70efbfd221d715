# The results of a reprocessed run named another run's images

**Found by** an independent tester (a model). After the original was deleted and its name reused, all 200 names in the results led to the new run's
pixels.

**Cause.** Results name `ORIGINAL_data_*.h5`, which only the original could export, and its deletion needed no export while another run shared the
frames.

**Fix.** The original of a run of images, and the last run over them, are deleted only if those files are verified. Once the original is gone, its
successors export them, with linked files of their own as in the archive. An export refuses a directory in which another frame set uses those names.

**Rejected.** Refusing the name while a successor exists: beamlines reuse names, and the archive supports that.

**Cost.** The original of a reprocessed run or a stage needs an export before its deletion. A run without a start message is not known to have images,
and is treated as before.

**Tests.** `tests/integration/test_deletion_evidence.py`.
