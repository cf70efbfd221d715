# A result iterator silently mixed two histories across a restore

Suspected by an independent tester (a model), and reproduced with a follower that had read one result before `registry restore`. The
restored registry gave that cursor to a new result, so the follower kept a result that was no longer accepted, and missed its
replacement. With another commit order it would have yielded a wedge twice.

Each request for a page now names the token of the last result that the iterator has listed. If that token is from before a recovery, the
registry checks that it still has that cursor, and otherwise raises `PreconditionError`. No token is accepted again, so one match
proves all earlier results. Other requests cost nothing more. A number that a caller passes as `after` carries no token, and is not checked.

Test: `test_iterator_raises_only_if_a_restore_forgot_a_result_that_it_has_yielded`.

**Open** for a saved cursor. The manual defines it as the commit order from 1, so an epoch inside the number would break programs that
count with it. Expected to fail: `test_saved_cursor_is_refused_after_a_restore_that_forgot_its_result`.
