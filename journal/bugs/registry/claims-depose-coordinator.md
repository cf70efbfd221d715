# A burst of claims on one connection deposed the coordinator

**Found by** a reviewer (a model), who noted that a claim is linear in the undrained runs.

**Symptom.** With 2,000 ready runs, 64 concurrent claims of one client blocked the event loop for about a second, and a standby took over.

**Cause.** The time limit of a turn was checked only between connections, and one connection passed up to 64 calls at once.

**Fix.** A connection passes its calls one at a time, and its turn also ends at the time limit.

**Cost and limit.** One clock update for each call. A claim remains linear in the undrained runs. Claims that wait at the coordinator
have [a limit of their own](parked-claims-in-one-turn.md).

**Test.** `tests/unit/registry/test_connection_turns.py`.
