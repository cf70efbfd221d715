# `merge --follow --archive` skipped a batch that was copied after a later one

**Found by** an independent tester (a model). It ended with 60 of 90 crystals and exit status 0.

**Cause.** The merge listed only the results after its highest cursor, and listed all again only if it had seen a loss.

**Fix.** It lists all results again whenever it knows fewer than the status counts. That also covers a lost result that returns.

**Tests.** `test_result_that_appears_with_an_earlier_cursor_is_merged`.
