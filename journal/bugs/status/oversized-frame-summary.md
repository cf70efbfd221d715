# A frame summary could exceed etcd's transaction size

**Found by** reading, and reproduced in a unit test only.

**Cause.** A summary listed the failed frames of its reports by their present reasons. Later reports can split one failed range into any
number of bytes, so the summary was not bounded by the reports that it replaced. Over 8 MiB, etcd would refuse its transaction.

**Fix.** If that list exceeds 1 MiB, the summary holds the failures as they were reported. A load applies the later reports in either
case. It costs the memory of the failures that are not packed yet.

**Test.** `test_summary_does_not_grow_with_the_failures_of_later_reports`.
