# A result iterator silently mixed two histories across a restore

Suspected by an independent tester (a model), and reproduced with a follower that had read one result before `registry restore`. The
restored registry gave that cursor to a new result, so the follower kept a result that was no longer accepted, and missed its
replacement. With another commit order it would have yielded a wedge twice.

Each request for a page now names the token of the last result that the iterator has listed. If that token is from before a recovery, the
registry checks that it still has that cursor, and otherwise raises `PreconditionError`. No token is accepted again, so one match
proves all earlier results. Other requests cost nothing more. A `Run` object also keeps the tokens of the last 1,000 results
that it has read, and sends the one of `after`. That covers a loop which resumes after the outage of a restore.

Tests: `test_iterator_raises_only_if_a_restore_forgot_a_result_that_it_has_yielded` and
`test_saved_cursor_is_refused_after_a_restore_that_forgot_its_result`.

**Open** for a cursor that is passed to another `Run` object, as after a restart of the program. A cursor is the commit order from 1, so an
epoch inside the number would break programs that count with it. A subclass of `int` loses its token in a file, and strict encoders refuse it.
Expected to fail: `test_saved_cursor_is_refused_by_a_new_run_object_after_a_restore`.
