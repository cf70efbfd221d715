# A run's reservation expired while the attachments of its stages were stored

**Found by** an independent tester (a model), by reading. A unit test confirmed it.

**Cause.** A reservation expires 60 s after the last new object of its own run. Each stage has its own reservation, so slow uploads for a stage did not renew the parent's. Each new attempt failed in the same way.

**Fix.** After each stored object, and at most once a second, the creator renews all its reservations with the new request `RenewReservations`. Another order of the uploads cannot help, because only one run can be last.

**What remains.** One object that takes over 60 s still ends the reservation, and `create_run` starts again.

**Test.** `test_reservation_of_a_run_outlasts_the_uploads_of_its_stages`.
