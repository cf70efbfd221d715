# A lowered priority starved a run

**Found by** an independent tester (a model). After 400 grants at priority 1000, a run that was set back to 1 got none of the next 200.

**Cause.** The round robin counted credits in units of weight, so a debt from a total weight of 1,001 took 400 grants to repay at a total
of 2. The same happened to a new run once an urgent one had ended or was paused, so a reset in `set_priority` would not have sufficed.

**Fix.** Credits are fractions of one grant. It costs nothing.

**Tests.** `tests/unit/registry/test_scheduling_changes.py`: the first three.
