# A restart across two points of a scan marked a healthy acquisition as mixed

**Found by** an independent tester (a model). The predecessor stopped in one point, and the successor subscribed later in the next, whose numbers were the same. 119 of 120 good frames got `other_exposure_ports`, and the pause advised to exclude them. It was a regression of the [fix for restarts](restart-loses-shifted-ports.md).

**Cause.** That fix had stopped comparing `rx_jsonpara` values, because they can change within an acquisition. So the next point inherited the clocks and the shifted ports of the previous one.

**Fix.** With other values and numbers that can repeat, it is unknown which it is. The run inherits nothing, and is paused with a reason that says so.

**Cost.** Such a restart pauses one healthy run without bunch ids. If the values did change within one acquisition, its later frames lack `other_exposure_ports`, and only the pause covers them.

**Tests.** `test_acquisition_with_other_parameters_inherits_nothing_and_is_paused`.
