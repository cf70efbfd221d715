# Fetches stayed slow after the loss of a failure domain

**Found by** three runs of [the main job](../../measurements/main-job-repeated.md) on separate hosts.

**Symptom.** The median fetch doubled for the rest of the run. In the third run, four attempts at one wedge failed, which held the watermark for four minutes. Each named the same live receiver, whose hypervisor took 65% of its time.

**Cause.** Each reader found each dead receiver by a timeout of its own, and asked a late holder again only after every other receiver, one after another.

**Fix.** The registry's answers name the receivers that are down, and the search is concurrent. [The decision](../../decisions/finding-a-copy.md) has the options, the numbers and the wrong guesses.

**Cost.** Up to 400 bytes in each answer while 192 receivers are down, a second lookup on the receiver for each read that waits, and up to 64 short-lived threads for a search. Two holders may both start a reply, of which the later is cancelled.

**Tests.** `tests/unit/rpc/test_record_client.py`, `tests/unit/receiver/test_read_scheduling.py`, and `test_down_receivers.py` in `tests/unit/registry` and `tests/faults`.
