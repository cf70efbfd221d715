# Two archivers that started at once could release frames onto one host's own disk

**Found by** an independent tester (a model) on 0.2.0, and seen again by a developer (a model) after the archive got its identity: 50 of 80
frames were only on the disk of the wrong host.

**Cause.** Both created a marker, and the wrong one was registered. It had its own disk mounted at the archive's path, so the other host
seemed to lack the mount, and its conflict did not count.

**Fix.** A second marker always stops the releases, until that archiver is stopped or sees the registered one. Nothing tells which host
is right, so status names the conflict and the operator decides.

**Cost.** An unmounted host that lost this race now stops the releases too.

**Test.** `tests/unit/archive/test_marker_conflicts.py`.
