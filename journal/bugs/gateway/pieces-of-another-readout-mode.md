# Pieces that the calibration did not fit were discarded

**Symptom.** If the gain setting or the storage cell changed within a converted JUNGFRAU acquisition, the reader rejected those pieces. So did a port that joined late with another `modId`.

**Rule broken.** Nothing irreplaceable is given up by default. The leader chose between raw and converted once, from the first headers, and the reader had no third outcome.

| Option | Verdict |
|---|---|
| Store the raw frames in the converted run | A run has one pixel type, and every reader would need a check against taking raw values for photons |
| End the run at the change, and start another | A burst of 16 storage cells would create two runs for each burst, and ports can change at different frames |
| The leader assigns each segment to a raw or a converted series | A round trip for each frame of a burst, and a second set of routes, watermarks and floors |
| Store a fully masked frame in the converted run | It would be processed, and count as a blank shot |
| **The piece stays raw and says why. The assembler makes one image of each kind, and the leader opens a second series** | Chosen. Frames meet as before, so routing and gap detection do not change |

**Fix.** `encode_piece` cannot fail any more. The run `NAME-unconverted` has no processor, and the same frame numbers. Each run has gaps where only the other has the frame, with a reason that says so.
A restarted gateway ignores that run when it looks for the one to resume, and creates another for further raw pieces.

**Tests.** `tests/integration/test_gateway_sls.py::test_frames_after_a_change_of_the_readout_mode_are_stored`,
`tests/integration/test_gateway_sls.py::test_restart_resumes_the_converted_run_and_keeps_storing_unconverted_frames` and
`tests/unit/gateway/test_sls_messages.py::test_reader_converts_no_piece_of_another_module`.
