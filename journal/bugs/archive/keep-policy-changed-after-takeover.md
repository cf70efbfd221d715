# A refused `--keep hits` archiver was accepted after a takeover

**Found by** an independent tester (a model).

**Symptom.** systemd restarted a refused `--keep hits` archiver while the coordinator restarted. It was accepted in 3 of 6 trials, the first archiver
exited, and 36 of 40 images were destroyed.

**Cause.** A change needs "no archiver runs", which the registry concluded from its table of slots. That table is empty after a takeover, while an
archiver starts its slots, and after a lost connection. `--forget` and the stored `releases_frames` rested on the same table.

**Fix.** After a takeover, every change waits for one lease duration, in which each running slot claims. A change to `--keep hits` also waits that long
after the last request of any archiver. `releases_frames` follows the running archivers once their absence is known.
A second tester then showed that a slot in a long job does not claim, and that its renewals had a stale token. A renewal now names its archiver.
Persisting the slots was not needed: a stored slot may have died with the old coordinator, so the wait would remain.

**Cost.** Such a change can take 10 s.

**Tests.** `tests/unit/registry/test_archive_settings.py`.
