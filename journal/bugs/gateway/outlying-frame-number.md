# One wrong JUNGFRAU header created a run, or cost its port's later pieces

**Symptom.** A well-formed header with an outlying `frameNumber` became a run of one frame. If `frameIndex` was wrong by the same amount, which is how `slsReceiver` computes it, the header
extended the running acquisition to that number. The port's later pieces then counted as repeats, and were discarded.

**Rule broken.** Damage stays local. The matcher changed its state on the word of one header, and could undo only some of that.

**Fix.** `outliers.py` holds an image that is not the successor of its port's previous one, and the matcher does not learn of it. If the next image continues the stream from the previous one, with at most
one number between them, the held image has no position but that one, and so its header is wrong. It is rejected like a malformed one. This needs no threshold on the size of the jump, and covers a wrong `frameIndex`,
`fileIndex`, `row` or `detshape` too. The other ports' frames await a port that holds an image. The reader reports the second image of a segment at once, so a real loss costs one frame period.

| Tried | Result |
|---|---|
| The second image contradicts the first image of an acquisition | A wrong second header rejected the good first one. Two headers cannot say which is wrong, so the third decides |
| Release at once when another port has the number | Not built. With slow triggers, a number that is one too high is confirmed by the other ports just before the port's own next image arrives |
| An image that is released after `--silence-timeout` counts as activity | Its run was finished after twice that time, in seeds 266, 660 and 1411. It now counts from its arrival |

4,000 seeds of each of the four kinds of random schedule pass, so none of their real losses was taken for a wrong header. One could be: a port delivers a single image of an acquisition between losses, its end message is lost,
and its next image has a number that continues the earlier acquisition. That costs the one piece, which is logged.

## What cannot be known

Let a port deliver frames up to P, then one image with the number X > P + 2, and then its end message. In one world, the header of frame P + 1 is wrong. In another, the detector took frames up to X, and every port's queue
dropped those after P + 1, except that this port's queue dropped P + 1 and had space again for X. A PUB socket reports no drop, so both worlds give the same messages, unless the armed count excludes X. The same holds for two consecutive headers X and X + 1,
where the frames that follow may be those of a further acquisition with restarted numbers, whose start was lost. Rejecting would discard real frames in the second world, so the gateway believes the header.

That guess loses no piece. The run gets a false gap up to X, or the image gets a run of its own. A port that then returns to numbers which it had skipped gets a run of its own for them, where they used to be discarded as repeats.
Numbers that continue from P after the end message are no longer taken for a restart, so the next acquisition is whole.

**Tests.** `tests/unit/gateway/test_sls_schedules.py::test_wrong_header_costs_only_its_own_piece`, `tests/unit/gateway/test_sls_schedules.py::test_wrong_headers_that_nothing_contradicts_lose_no_piece` and
`tests/integration/test_gateway_sls.py::test_header_with_an_outlying_number_costs_only_its_piece`.
