# A recovered run got another run's geometry

Found by an independent tester (a model). After a restore, a forgotten run took the first objects of the nearest forgotten
collection as its attachments. For a run without any, that was a reprocessed run with a corrected geometry.

Requiring consecutive ids does not suffice: a run that is reserved before another and created after it gives the same ids.
So the client's reservation of attachments now also issues the id of the frame set, directly after them, and a run that needs none
leaves it unused. Attachments return only if every id between their collection and the frame set is one of them.

The cost: a forgotten run gets none if one is on no running receiver. Runs that 0.2.0 created keep theirs only if no other id
was issued during their creation, and two interleaved creations of that version can still be confused.

Test: `test_forgotten_run_does_not_get_the_attachment_of_another`.
