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

**A cursor that is passed to another `Run` object**, as after a restart of the program, is only a number. While it was the position in
the commit order, the forgotten result and its replacement had the same one. A subclass of `int` would lose its token in a file.
Each restore or recovery skips 1,000 epochs, so a cursor now adds 2^32 for every 1,000 epochs between the run's id and the result's token.
A new iterator fetches the result at that position, and is refused if its cursor differs. No stored format or message changes.

**Cost.** One more request when an iterator starts at a cursor that its `Run` object has not yielded. Cursors are still 1, 2, 3 unless the
run spans a recovery or 1,000 takeovers. Past a recovery, a count is refused as `after`, and so is a cursor that an earlier version gave
to a result committed after it: neither can be told from a forgotten one.

Tests: `test_saved_cursor_is_refused_by_a_new_run_object_after_a_restore` and
`test_saved_cursors_stay_valid_until_a_restore_forgets_their_results`.
