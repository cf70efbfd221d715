# A warning hid another run's critical finding from the headline

**Found by** a developer (a model), from a lead. The page's headline was "Paused" or "Receiver down" while another run was losing frames.

**Cause.** Another run's critical finding replaced only an `ok` headline.

**Fix.** It replaces every headline that is not critical. The warning becomes a notice.

**Test.** `test_critical_finding_of_another_run_replaces_a_warning_as_the_headline`.
