# Hits that a processor marked without reading a frame selected nothing

**Found by** a tester's script (a model), whose set-up had worked on 0.4.1.

**Symptom.** A Python processor took its hits from a list, read no frame and declared none. On 0.4.2 its results were not complete, so its stages got every frame, and `run reprocess --hits-only` refused the run.

**Cause.** [The fix for discarded frames](../archive/unexamined-frames-discarded.md) made two changes. Only a declaration permits a discard, and a result without a read is not complete. The first alone protects the frames.

**Fix.** A result without a read is complete, by inference, if it names a hit. It still permits no discard.

Restoring 0.4.1's rule was the other option. A marked, empty set without a read is also what a hit finder returns after an error in its set-up, and its stage would skip that wedge's hits in silence.

**Cost.** A wedge in which such a list has no hit reaches the stages whole, with a warning, until the processor marks `processed_frames`.

**Test.** `test_processor_that_reads_no_frame_selects_only_in_a_wedge_where_it_names_a_hit`.
