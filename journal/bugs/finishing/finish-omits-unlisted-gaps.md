# `finish` omitted trailing gaps that did not fit in a report

**Suspected by** an independent tester (a model), and reproduced without a fault. After `report_gaps` with 200 reasons, `finish` gave
132 of 300 frames, and the count was not uncertain.

**Cause.** A report lists 16 reasons, each with a bounded bitmap, and a finish waits for only one report. A request for the next
session lists no gap at all.

**Fix.** The `frame_extent` of a partial report, and of that request, covers every unreported gap. That of a whole report does not,
because the frames below an extent count as buffered, so a lower `frame_count` would be refused.

**Tests.** `tests/unit/sender/test_report_extent.py`.
