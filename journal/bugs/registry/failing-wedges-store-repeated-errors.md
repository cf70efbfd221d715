# Each failing wedge stored up to 16 kB of repeated errors

**Found by** an independent tester (a model). A takeover with 13,200 of them took 3 to 8 s.

**Cause.** A wedge's record has the last error and up to twelve earlier ones, which are nearly always the same text.

**Fix.** The errors of a record are compressed together when it is stored, from 512 characters on. Nothing is truncated. Fifteen errors of 1,000 characters that differ in a number take under 2 kB.
A table of texts for each run was rejected, because errors that name their wedge are all different. The takeover itself was not timed again, and errors with nothing in common keep their size.

**Tests.** `test_repeated_errors_of_a_wedge_take_the_space_of_one_and_survive_a_takeover`.

**Still open.** Each wedge stores its own copy of an error that all share. `test_takeover_reads_an_error_once_for_all_wedges` passed at first, but a second reader (a model) saw that its error was one repeated letter.
With random text it stores 2.5 kB for each wedge, and is expected to fail again.
