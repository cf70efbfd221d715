# A program that was started again multiplied the counts of its wedge

**Found by** an independent tester (a model). After one transient seek error, the groups had 20 crystals and the result 10. With a program
that seeks in its standard output, a transform's counter was 30 for 10 frames.

**Cause.** All executions of one attempt added to the same `Wedge`.

**Fix.** Each execution gets its own counters and marks, whatever caused the restart. Those of the last success are committed.

**Failed attempt.** Clearing them at each start lost the hits of a program that needs a file, whose last execution is a failure with the pipe.

**Test.** `test_restarted_program_counts_each_frame_once`.
