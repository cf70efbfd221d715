# A reordered start message split a series with unique ids

**Found by** an independent tester (a model). With two connections, a start message that followed its first images, and an `arm_date`
just after `series_date`, the series became two runs, one of them without geometry. No image was lost.

**Cause.** The fix for [swapped start messages](swapped-start-messages.md) took away the tolerance between the two dates for every
detector, although only one that repeats ids can swap them.

**Failed attempt.** The tolerance was withdrawn only if the endpoint's previous start message had the same ids. That
[swapped start messages again](../receivers/swapped-starts-when-ids-begin-to-repeat.md), and was undone.

**Fix.** The decision is deferred. If the series gets a start message on another connection, or images with the same ids and a nearer date
appear, the message starts another series. Otherwise it joins the series if one of its images has followed on the same connection, or
if every connection has passed the start.

**Cost.** The run is created up to 30 s later while a connection lags. Old and new code were compared on 30,000 seeded schedules with
repeated ids, reordered or lost start messages, and series from 0.2 s apart. 764 splits and 360 wrong assignments became right, and 134 wrong
assignments became splits. 24 schedules became wrong. All of those have repeated ids in series under 1 s apart, and a lost or reordered start
message. Such streams were often assigned wrongly before, and [still are](repeated-series-ids.md).

After [its correction](deferred-start-joins-previous-series.md) and the fixes for lagging connections, another generator compared 180,000
schedules with 0.3.1: 17,728 became right, none became worse, and 8,256 are still assigned wrongly, all with repeated ids and a restart, an
interruption or a reordered start message. The rules were developed on those seeds.

**Still open.** The start message follows every image of its connection, and another connection lags for 30 s or into the next series. An armed
next series with the same ids, whose predecessor's start message is on the lagging connection, has delivered the same messages by then. Waiting
longer leaves the images unsaved. `test_reordered_start_joins_its_series_although_a_connection_lags_past_the_timeout` is expected to fail.

**Tests.** `test_reordered_start_with_an_approximate_arm_date_joins_its_series`, the tests after it, and
`test_reordered_start_with_a_later_arm_date_gives_one_run`.

**Later.** Fixed: [the two ids select the run](../../decisions/series-by-ids.md) now, and `test_reordered_start_joins_its_series_although_a_connection_lags_past_the_timeout` passes.
