# A queue on a sender's own link starved repair on idle receivers

**Found by** an independent tester (a model), with a shaped link and two disk faults 32 s apart.

**Symptom.** With a refusing sender whose buffer stayed 87% full, no repair and no frame read ran, and the second fault lost 310 to
434 of 2,000 frames. With a blocking sender and a growing backlog, repair took over 32 s instead of 4, and up to 89 were lost.

**Cause.** Above four fifths of a buffer no trial could end the yielding, unless the buffer passed 90%. And a delay that rises by
1 s each second passes every new baseline at once, so the gate was closed for trial after trial.

**Fix.** The top fifth has a trial of its own. Repair always follows its outcome, and other reads do if the buffer has not been
over 90% for a minute. After a failed trial, repair ignores the gate for spare capacity; the windows still limit it. Letting all
reads follow that trial was tried first, and broke the tested cases in which yielding does drain a full buffer.

**Cost.** In an overload that repair has not caused, one repair batch at a time now competes with new frames.

**Tests.** The last three in `tests/unit/flow/test_ingest_monitor.py`.
