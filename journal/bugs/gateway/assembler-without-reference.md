# An assembler missed a shift that preceded its first frame

**Found by** an independent tester (a model): with four assemblers and one dropped first piece, a trigger that was missed at frame 10 left 30 of 40 frames mixed, in a run that was not paused.

**Cause.** An assembler without a reference compared the time since each port's first frame, and only among ports that had the same one. The ports of a gateway that starts during an acquisition usually have different ones.

**Fix.** Each piece carries its port's timestamps of the previous 256 frames, so an assembler compares from the first frame that the ports have in common.

The same tester then killed the only assembler after 2,200 frames. Its successor compared with the start, where the drift could hide a period, and missed a trigger of that moment. It now also compares with the frame 256 before its first one.
If the killed assembler had over 256 unchecked frames, a miss among the earlier of them still shows only as the `exposure_check` `none` of the next frame. [A later fix](killed-assembler-loses-its-reference.md) closed that.

| Option | Verdict |
|---|---|
| The leader names a common frame when it opens the acquisition | Not built. It does not cover a port that joins later, or a reader that is restarted |
| Compare the assemblers' first frames on the leader | Not built. The images are built by then, and could not name the port |

**Cost.** A piece with a timestamp is 2 KiB larger on its way to the assembler. Following, encoding and checking the clocks of a frame of eight ports took 34, 35 and 50 µs of CPU time before these fixes and those of the restart,
and 77, 74 and 63 µs after them, in alternating runs. A whole frame takes about 37 ms. The full rate was not measured again.
An assembler that joins over 256 frames after such a shift does not name the port. The run is paused by then, and the reason says to exclude every later frame.

**Tests.** `test_trigger_that_a_module_misses_while_the_only_assembler_restarts_pauses_the_run`, and the seeded `test_trigger_that_is_missed_soon_after_the_ports_have_subscribed_marks_every_later_frame`.
