# An integer option rounded a fraction

**Found by** an independent tester (a model). `run finish --frame-count 1.300` fixed the count at 1.

**Cause.** Cyclopts converts text with a decimal point by rounding. A size without a unit, such as `4.096`, was truncated too.

**Fix.** One `config` callback of the application refuses a decimal point or a negative exponent in every integer option and argument,
unless a size unit such as `MB` follows.

**Cost.** `100.0` and `1.5e3` are refused too: `1.000` can mean 1000, so a whole value proves nothing.

**Tests.** `tests/unit/test_integer_options.py`.
