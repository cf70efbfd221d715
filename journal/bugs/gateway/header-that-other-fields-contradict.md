# Wrong JUNGFRAU headers were believed although other fields contradicted them

**Symptom.** A wrong `frameNumber` in a port's last header gave a false run and false `skipped_frame_numbers`, or a count of 5,012 for 12 armed frames. A wrong `row` there stored one module as another. Two consecutive wrong numbers
put their pieces into the other ports' later frames, which looked whole.

**Rule broken.** Record facts; do not infer them. The headers had the facts, and only the port's next image was consulted.

**Fix.** `outliers.py` also compares a held image with the previous one. It rejects the image if only some of `frameNumber`, `frameIndex`, `fileIndex` and the position continue, if it skips past the armed count, if it skips numbers
but its timestamp is one period later, or if it takes another endpoint's position. `exposures.py` masks a piece that follows a skip if the time since an earlier frame differs from that on the ports without one.

| Considered | Why not |
|---|---|
| Require equal timestamps within a frame | The vendor defines `timestamp` from the start of each module's measurement. Modules that start milliseconds apart would be masked throughout |
| Compare the ports that have skipped nothing too | It would find a module that has missed a trigger. But the tolerance for clock drift exceeds a frame period after 500 frames, so the verdict must persist, and a wrong one would discard a module's whole measurement. We have no physical detector to check that on. This is a known issue |

The checks on one port are evidence, and no proof: a port can lose exactly as many images as make the next `frameIndex` follow, or all but the last one of a further start of the detector. So an image whose number another port has reached is not rejected.
If every port has had such a loss, one piece is rejected and logged. 1,500 seeds of each of the four kinds of random schedule pass.

**Tests.** `tests/unit/gateway/test_sls_evidence.py::test_wrong_last_header_costs_only_its_own_piece`, `tests/unit/gateway/test_sls_evidence.py::test_pieces_whose_timestamps_prove_another_exposure_are_masked` and
`tests/unit/gateway/test_sls_evidence.py::test_pieces_after_a_loss_are_kept_despite_unsynchronized_clocks`.
