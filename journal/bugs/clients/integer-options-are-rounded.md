# An integer option rounded a fraction

**Found by** an independent tester (a model). `run finish --frame-count 1.300` fixed the count at 1.

**Cause.** Cyclopts converts text with a decimal point by rounding. A size without a unit, such as `4.096`, was truncated too.

**Fix.** One `config` callback of the application refuses a fraction in every integer option and argument,
unless a size unit such as `MB` follows.

**Failed attempt.** Refusing every decimal point also refused exact integers such as `1.3e6`, as a second tester found.

**Cost.** `1.000` is refused too, because it can mean 1000.

**Tests.** `tests/unit/test_integer_options.py`.
