# The registry records a run's series date

## The problem

A restarted gateway compares the `series_date` of new images with that of the run that it resumes. It read that date from the first and the last saved image, and
[paused the run](series-by-ids.md#an-unreadable-date-is-not-an-absent-date) if either was unreadable for 2 s. That paused correct runs: when the receivers start together
with the gateway, or when one of those frames is no longer saved. `test_restart_does_not_pause_a_run_whose_saved_images_are_unreadable` reproduces it with paused receivers.

## Options

| Option | Verdict |
|---|---|
| Read other images | It fails in the same way while the receivers are down |
| Resume the run by itself once the images can be read | It is paused meanwhile, and for ever if the frame is gone |
| Take the date from the start message | `arm_date` only approximates it |
| Record the date before the images are sent | Every series would wait for the registry after its arming, although an open sender needs none |
| Record the date without waiting for the answer, and read the images only if the record is missing | **Chosen** |

`RecordSeriesFacts` replaces `MarkUnordered`. `series_dates` has the date of the first image, and then the first other date, or the same one again if it is constant. A list replaces only
one that says less, so a repeated or late request changes nothing. A series costs at most three such calls, and no image waits for them. The field is last in the frame set's record, so the
registry format stays 4.

The first version recorded a date only once two images shared it. If each of two gateways got one image, neither recorded anything, and the third paused the run. The first date is now recorded alone.

## What cannot be known

The record is missing if the registry was unreachable from a run's first images until the gateway was killed, or if an earlier version wrote the run. If the images are unreadable too, nothing
that the successor can reach has the date, and the run is paused as before.

## The unordered mark had a needless gap

[Its proof](series-by-ids.md#recorded-facts) says that with a buffer over half full, the only choices are to drop images or to lose the mark in a kill. That holds only while the registry is down.
The gateway sent no request in that state, even to a registry that was up. It now sends one without waiting (`test_unordered_mark_outlives_a_gateway_that_is_killed_with_a_full_buffer`).
