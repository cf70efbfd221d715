# What a JUNGFRAU's headers cannot show

A second reader (a model) found that four limits of [the matching](jungfrau-matching.md) marked nothing, and that three of its constants had no argument. Nobody else has checked the arguments below yet.

Each proof gives a faulty stream and a healthy one with the same messages. A gateway that pauses the first also pauses the second, so it can only record what it has not verified.

The facts are those of slsDetectorPackage 10. Each module counts `frameNumber` by itself. Its `timestamp` counts from its own start, which with `sync 0` is its own network command, and no header says whether `sync` is set.
A PUB socket drops messages without notice, an end message has no content, and a port can lag by any time.

## The record

A warning would cover every healthy run without bunch ids. So each frame records its check as `exposure_check`, and its ports' clocks as `timestamp_offsets`.
The value `timestamp` is given only if the tolerance of a comparison of all its pieces was at most three quarters of the smallest interval. That is half an interval, plus a quarter for the drift, so a shift by a whole one fails it even if the drift opposes that.
A user who knows that the modules are synchronized can see any shift in the offsets, which the gateway cannot.

## A missed trigger

Let module B miss a trigger, so that its frame n has the exposure n + 1 from there on. With the period T, its timestamps are then T higher than they would be.

| Case | The healthy stream with the same headers |
|---|---|
| The timestamps are 0 | The stream without the miss, in which B has lost its last frame |
| It is the first of periodic triggers | B has started T earlier, and has lost its last frame |
| It precedes the gateway's first frame, and no earlier frame is saved | The same |
| No frame of that start has both modules before the miss | The same. If none has both after it, no frame of that start is mixed, and the next start has new, unknown start times |
| It follows a pause of the length P, and the triggers after it are periodic | B's oscillator was faster by T / P during the pause. At 250 ppm, that is possible from P = 4,000 T on, and a drift of a quarter period from 1,000 T on |

The last case is a limit only as far as the drift can change. The gateway extrapolates the measured drift across a loss, where it pauses the run in doubt. It does not across a pause of the triggers, because burst modes have such pauses in every healthy run,
and nobody here has measured how stable a module's oscillator is. So the frame after the pause has the check `none`.

The frames of a run whose count is declared, or that is deleted, are not read after a restart. An operator has then ended that run, or its gateway has seen its end.

## A module that counts differently

| Case | The healthy stream with the same headers |
|---|---|
| Its counter is k lower, and it has lost its first k frames | It has started k T earlier, and has lost its last k frames |
| It has missed every trigger of an acquisition, and the next has the same length and parameters | Its port lags by one acquisition, and has lost the last one. A lag of over twice `--reorder-timeout` gives a side run in both streams |
| Its counter is k higher, and it has lost its last k frames | It has started k T later, and has lost its first k frames |
| Its counter is k higher, it has started k T earlier, and the acquisition has not reached its armed count | Synchronized modules, of which this one has lost its first k frames |

The first two streams are not healthy, because a module lacks its last frames. [The end of the acquisition now marks them](../bugs/gateway/module-with-a-counter-behind.md).

**The 2%.** In the last case, the gateway takes timestamps that differ by less than 2% of a period for synchronized modules. No threshold removes the case, because the two streams are equal at a difference of 0.
The threshold only sets how often it occurs: a module with a wrong counter passes if its start happens to be within 2% of a period of k T, so for at most 4% of evenly spread start times that span a period or more.
Without the rule, every lost first frame of a synchronized module would stop the processing until the run ends. With a much lower threshold, the drift would: 2% of a period is the drift of 80 periods at 250 ppm, and the first whole frames are checked within that.
The rule is an inference, so these frames have the check `none`, and the end of the acquisition still pauses the run if the last numbers differ.

## A port that leads into the second acquisition

Let two acquisitions with equal headers start S apart. Port B loses all of the first, with its end message, and leads port A by L. Until A begins the second, the gateway has the same messages at the same times as from one healthy acquisition in which B lags by S - L.
That lasts for L after B's first image. A gateway that grants the healthy frames within a time W therefore grants mixed ones if L exceeds W, and no W covers every L, because a port can lag by any time.

W could be 0.5 s for every frame. That would delay every healthy run, and hold 5 GB at the full rate. The gateway takes the apparent lag S - L for W, up to 0.5 s, and ends the wait when A delivers another message.
If L is at most half of the pause between the acquisitions, A has been silent since before B's image, and S - L is at least L. So A begins the second acquisition within the wait, unless L exceeds 0.5 s. Beyond that bound, the run is paused as soon as A begins it.

The wait needs a first image or a skip. If B loses exactly one acquisition's worth of images, from frame i of the first to frame i of the second, its headers are consecutive, like those of a port that has stalled.
Only a wait before every frame would cover that. The property test found this case in 4 of 2,600 schedules.

If A never delivers the second acquisition, the two streams never differ.

## A boundary that every port has lost

Let every port lose its messages from frame i of one acquisition to frame j > i of the next, with the same first number, armed count and parameters. The timestamps begin anew in each, so frame j has the one that it would have had in the first.
So the headers are those of one acquisition that has lost the frames between i and j. Only the arrival time differs: frame j is late by the time S between the two starts. But a backlog in slsReceiver delays an image by any time, and a queue that overflows has one.
If frame i came from a backlog of S that has drained by frame j, even the arrival times are equal.

The gateway starts a new run if the numbers are known to repeat and the image is late by over half of `--reorder-timeout`, which is harmless if it is wrong. Otherwise the run has a gap, status warns of it, and its reason names this case.
No frame is mixed, because all ports have lost the same boundary.

## A wrong header

[Its entry](../bugs/gateway/outlying-frame-number.md#what-cannot-be-known) shows that a last header with a higher number equals a loss on every port, for a skip of any length.

**The bound of 64 numbers** is therefore no claim about what can be known. It selects between two outcomes, which both keep the piece and both are reported.
Up to 64 numbers past the other ports, the piece stays in the run, and the numbers before it are a gap whose reason names a wrong header. Beyond that, one or two such pieces go to a side run, if another port's end message has directly followed its images.
The bound limits the false gap that one header can cause. Three consecutive headers are believed, because an overloaded port skips hundreds of numbers.
