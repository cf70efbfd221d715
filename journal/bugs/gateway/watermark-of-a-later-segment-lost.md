# A reader could forget that its port had ended

**Found by** a developer, when `test_calibration_converts_and_follows_its_file_and_darks_stay_raw` timed out at a load average of 290.

**Symptom.** A frame that lacked a piece, and so its run's finish, waited for all of `--reorder-timeout`, although the port had delivered its end message.

**Cause.** Two threads encode a port's pieces. If the piece after a loss left first, its segment was deleted while the earlier one still held back the watermark. The watermark then stopped at the end of the earlier segment.

**Fix.** A segment stays until the earlier ones of its acquisition have left.

**Test.** `test_end_of_a_port_is_announced_although_its_last_piece_has_left_before_an_earlier_one`.
