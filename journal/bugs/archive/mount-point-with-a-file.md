# Frames were released below a mount point that held a file, with the health ok

**Found by** a second reader (a model). The first archiver started below an unmounted mount point with a file such as `NOT_MOUNTED`, and status did not warn.

**Cause.** The warning rested on a guess: a directory with a file below it was taken for no mount point. So was the nearest existing directory if it was a mount point, although an automounter creates `/media/NAME` only when it mounts.

**Fix.** The test for files is gone. Every new archive in a plain directory of a local file system is unconfirmed until the operator removes `.wedgeline-unconfirmed`. The first claim of each slot carries that mark, so status has it before any release.

**Cost.** One `rm` for each new local archive with `--release`. Until then `status --check` exits with 1.

**Rejected.** Refusing to release would stop acquisition on a right directory. An option that declares the disk would be copied into the service file that then starts before the mount.

**Tests.** `test_new_archive_in_a_local_directory_is_unconfirmed`.
