# A deletion test stopped the archiver before the registry knew its directory

**Found by** a full test run on an overloaded machine. `test_run_that_shares_its_frames_needs_a_current_manifest` once saw the deletion succeed.

**Cause.** Inferred from the code, and not reproduced. The test waited for the manifest on disk, but the registry records a directory only when the job commits. A run without a recorded directory has no manifest to keep current. The directory that stays says that its run is unfinished.

**Fix.** The test also waits until the registry lists the directory. Its assertions are unchanged.

**Tests.** The test above.
