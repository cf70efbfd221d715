# The manual gave `commit` another order of parameters

**Found by** an independent tester (a model). `commit(result, counters, hit_frames)` raised `InvalidRequestError`, because the third parameter
is `timeout`. A comparison of the manual's tables with the code also found three parameters under other names.

**Fix.** The manual has the real signatures. Reordering them would have broken the programs that work.

The same tester reported that `--transform` gives a program the union of all channels' masks. That stays, and the manual now says so: the function may
return any channel, and the first channel's mask alone would pass another's bad pixels as photons.

**Test.** `tests/unit/test_documented_signatures.py`.
