# Reported gaps stopped repair on nearly empty disks

**Found by** an independent tester (a model). A sender passed 19 of each 20 frames to `report_gaps`. With 10 MB left to send and
disks 92% free, nothing was repaired, and a second disk failure lost 146 of 995 saved frames.

**Cause.** Repair reserved space for `expected_frame_count` less the saved frames, which includes reported, failed and excluded ones.
The severity of "Disks filling" used the same difference.

**Fix.** Such gaps count only while a sender buffers them again, or up to 20 s of the present ingest, which covers a sender that is
filling them.

A sender that skipped numbers without a report, or had most of its gaps still to report, stopped repair in the same way. Reports now carry
`buffered_frame_count`, which tells skipped numbers from buffered ones. Second copies yield neither to the skipped numbers, nor to the same share of the
remaining ones. That share is the lower one of the two halves of the saved frames, so one outage predicts nothing. Drains keep the full estimate.

**Cost.** One optional field in `ReportFrames`. On nearly full disks, repair can take the space of gaps that a sender fills later, or of frames that it
sends far out of order.

**Tests.** `test_repair_leaves_no_space_for_gaps_that_no_sender_will_fill`, `test_repair_extrapolates_only_regular_skips`,
`test_repair_leaves_space_for_a_sender_that_is_filling_reported_gaps` and `test_second_copies_take_the_space_of_frames_that_an_open_sender_skips`.
