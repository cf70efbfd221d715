# The check of one mutation failed now and then

**Found by** a run of `make mutations`: `accept-conflicting-duplicate` failed its test at another line than the expected one.

**Cause.** A repeat of a frame that the same session has saved waits for the registry, which also refuses other bytes. Without the sender's comparison,
the case `in flight` therefore depends on whether the original is saved before the second submission. The unchanged sender refuses it in both orders.

**Fix.** The mutation runs the case `next session`, in which only the sender's comparison precedes the acknowledgment, and must still fail with "DID NOT RAISE".
It did in 8 of 8 runs. `make test` runs all three cases.

**Failed attempt.** The case `reported` always takes the other order.

**Test.** `python -m tests.mutations accept-conflicting-duplicate`.
