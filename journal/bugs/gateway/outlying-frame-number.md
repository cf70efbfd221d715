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

The first version of this proof ignored every field but `frameNumber`, and said that believing a header loses no piece. A second reader showed that most wrong last headers are contradicted by another field, and that two wrong
headers could put pieces of two exposures into one frame. [Those bugs are fixed](header-that-other-fields-contradict.md). This is what remains.

Let a port deliver frames up to P, then one image with the number X > P + 2, and then its end message. Let its `frameIndex`, `progress`, `timestamp` and bunch id all be those that frame X would have, and let the armed count be unknown or allow X.
In one world, the header of frame P + 1 is wrong in all those fields. In another, the detector took frames up to X, and every port's queue dropped those after P + 1, except that this port's queue dropped P + 1 and had space again for X.
A PUB socket reports no drop, so both worlds give the same messages. Rejecting would discard a real frame in the second world, so the gateway believes the header. A detector without timestamps or bunch ids sends 0 in both worlds.

The gateway believes a single header whose number another port has reached, because that frame exists. It also believes two consecutive headers X and X + 1, whatever their other fields. The frames that follow them may be those of a further acquisition with restarted numbers, whose start was lost. A `timestamp` of one port
does not exclude that, because triggers can come at any time. Only another port that has both frames P and X shows how much time lies between them, and the assembler uses that.

A believed header has these consequences:

- If no other port delivers X, the run gets a false gap up to X, or the image gets a run of its own.
- If another port delivers X, the piece is masked if its timestamp or bunch id shows another exposure. Otherwise it is stored in frame X, which looks whole.
- A port that then returns to numbers which it had skipped gets a run of its own for them. Numbers that continue from P after the end message are not taken for a restart, so the next acquisition is whole.

The first header of an acquisition is believed after 0.1 s, because any number may start one, and its run should not wait for the second trigger. So is a header with `frameIndex` 0, after `--reorder-timeout`, because the end message before it may be lost.
A wrong position in such a header is rejected only if the port had another position before, and another endpoint has already delivered that one. In a gateway's first acquisition, nothing says which of the two is wrong.
If the other endpoint merely comes later, the fact can be known, so that case is a known issue.

**Tests.** `tests/unit/gateway/test_sls_schedules.py::test_wrong_header_costs_only_its_own_piece`, `tests/unit/gateway/test_sls_schedules.py::test_wrong_headers_that_nothing_contradicts_lose_no_piece` and
`tests/integration/test_gateway_sls.py::test_header_with_an_outlying_number_costs_only_its_piece`.
