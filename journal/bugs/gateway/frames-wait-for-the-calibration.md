# No frame was saved until a large calibration was

**Found by** the measurement with 40 modules, in which the 396 MB took 2.8 to 7.6 s. A host that crashed meanwhile lost every frame that it held.

**Cause.** A run's attachments are stored before its descriptor and its frames, so that no converted frame exists without its calibration.

**Fix.** A calibration of over 100 MiB is stored in its own run as soon as it is loaded, and later runs name it. The gain was not measured again with 40 modules.
A smaller one stays an attachment, as programs expect, and delays the first acknowledgment by up to about a second, which the buffer covers. So does a large one for an acquisition that starts before `calibration_stored`.
Uploading to the next grant in advance was rejected: a grant's address has one content, and the registry deletes a returned grant without looking at the receivers.

**The remainder stays a known issue.** A second developer (a model) compared these options on paper, and built none. A frame may be saved only once its calibration is, so the wait disappears only if the calibration is stored beforehand and then stays.

| Option | Why not |
|---|---|
| Every run names the calibration's run | Programs that follow the manual read the attachment of a long run. And that run can be deleted while no run names it, so a kill just after the next start would leave converted frames without their calibration |
| The attachment's pointer refers to the object of the calibration's run | The registry counts, repairs, releases and deletes objects by the run that owns them. Each of those would need shared owners |
| Upload to a spare grant that is never returned | Every run of another program makes that grant obsolete, and costs a further upload. Repair does not cover a grant, so a receiver's loss could leave one copy at the first acknowledgment |
| Send the frames during the upload | A kill leaves converted frames with neither a descriptor nor a calibration |

Each would trade a guarantee or a documented use for about a second, which the buffer covers.

**Test.** `test_large_calibration_is_stored_when_it_is_loaded_and_no_run_uploads_it`.
