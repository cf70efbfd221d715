# A small loss or a reboot cost whole modules

**Found by** independent testers (models).

**Symptom.** Twelve lost frames, one piece lost at the armed count, or one missed acquisition masked a port for the rest of its run or scan. One rebooted module got the others' pieces discarded, or gave millions of false gaps. A wrong position in a first header was believed.

**Cause.** Rules about bursts and armed counts separated sequences with the same numbers, and the order alone joined sequences whose numbers were 300 million apart.

**Fix.** A join always needs a common number, and a skip needs only timestamps that explain it or a port that still delivers. A position that another port has with more evidence goes to a side run. [The decision](../../decisions/jungfrau-matching.md) has the costs and the wrong guesses.

**Tests.** `test_burst_of_losses_on_one_port_costs_only_those_pieces_despite_restarted_numbers`, `test_piece_that_is_lost_at_the_end_of_a_start_detaches_no_port`, `test_port_that_has_missed_an_acquisition_with_its_own_parameters_loses_only_that_one`, `test_rebooted_module_costs_only_its_own_rows` and `test_wrong_position_in_the_only_header_of_an_acquisition_is_rejected`.
