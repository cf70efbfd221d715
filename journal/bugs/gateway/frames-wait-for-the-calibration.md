# No frame was saved until a large calibration was

**Found by** the measurement with 40 modules, in which the 396 MB took 2.8 to 7.6 s. A host that crashed meanwhile lost every frame that it held.

**Cause.** A run's attachments are stored before its descriptor and its frames, so that no converted frame exists without its calibration.

**Fix.** A calibration of over 100 MiB is stored in its own run as soon as it is loaded, and later runs name it. The gain was not measured again with 40 modules.
A smaller one stays an attachment, as programs expect, and delays the first acknowledgment by up to about a second, which the buffer covers. So does a large one for an acquisition that starts before `calibration_stored`.
Uploading to the next grant in advance was rejected: a grant's address has one content, and the registry deletes a returned grant without looking at the receivers.

**Test.** `test_large_calibration_is_stored_when_it_is_loaded_and_no_run_uploads_it`.
