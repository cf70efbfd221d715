# Status stayed `ok` while a JUNGFRAU's images were dropped

**Rule.** Green means good, and unknown is not good.

**Symptom.** A reader with a full queue only logged `reader_full`. `slsReceiver` then dropped images, and the gaps showed only after everything that was queued before them.

**Two more of its kind.** A reader that is paused or hangs reads nothing either, and logs nothing. And "Incomplete frames" compared its count with the whole run, so after a million frames a dead port masked 10,000 before status warned.

**Fix.** Readers report that they are blocked, have shed pieces, or have seen a gap while they lag. Each second, the leader tells the registry how many have done so or do not answer, and the open run has the warning "Gateway overloaded" for 10 s. The report is not stored,
because the next one replaces it. It is a warning and not critical, because a full queue does not prove a drop. "Incomplete frames" now also covers the last 10 s.
A reader that lacks CPU time need not fill its queue, so its warning comes only with the first gap, after the backlog of at most `rx_zmqhwm` images.

**Tests.** `test_blocked_reader_reports_its_full_queue_to_the_leader`, `test_status_warns_while_a_reader_is_blocked_or_does_not_answer`, and four rows of `test_situation`.
