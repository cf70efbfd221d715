# An edited processor mixed two programs' results in one run

**Found by** an independent tester (a model), who edited a threshold while a worker ran. After one crash, the slot loaded the new file.

**Cause.** The fingerprint had only a name and a version.

**Fix.** It ends with a digest of the processor's own files (`worker/code_files.py`). Imports are found in the syntax tree, so an import
inside a function counts before it has run. A script is read anew for each wedge, so the files' signatures are checked after each attempt. A
slot that loads new code claims under the new digest, so a worker that outlives an edit serves the next run.

The registry compares digests only if both sides have one. Runs that 0.2.0 pinned therefore complete with no step, and `--no-hash-code`
lets the fix of a crash continue a run.

**Rejected.** Hashing only a processor without a version misses the commonest case, a version that nobody changed. Hashing every loaded
module or the interpreter would lock out hosts with other builds of NumPy. Hashing every file on the command line would include logs.

**Cost.** Workers of one run need identical files. Installed packages, programs on `PATH` and files that the code opens itself are not covered.

**Tests.** `tests/unit/test_code_files.py`, `tests/unit/registry/test_code_digests.py`, and the two tests of edits in `tests/faults/test_worker_evidence.py`.
