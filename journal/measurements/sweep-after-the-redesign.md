# The long sweep after the redesign

[The earlier sweeps](rare-seeds.md) predate the redesign of the coordinator. This one ran `python -m tests.simulation --fast` on three cores of an overloaded machine, in blocks of 600 seeds.
The blocks took turns among the plain seeds, stages, the disorderly operator, batched leases and the races of sealing, and in the last row those of finishing too.

| Offset within each range | Seeds | Code | Failures | Product faults among them |
|---|---|---|---|---|
| From 10,000 | 12,000 | 7465af68 | 3 | 2, with one cause |
| From 100,000 and 200,000 | 2,400, and part of a further block | e514f242, d23922c7 | 1, which never ended | 1 |
| From 300,000 | 6,600 | With all of those fixed | 2 | 0 |

That is far fewer seeds than before, and a fault that shows once in 20,000 has probably escaped it.

- **1700200418 (product, fixed).** [A forced finish looped for ever](../bugs/registry/forced-finish-loops-for-ever.md).
- **700011125, 700011464 (product, fixed).** [Status advised a finish that was pending](../bugs/registry/status-advises-a-pending-finish.md).
- **900010278 (oracle, fixed).** A finish derived its provisional count from an adopted frame, and a waiting session withdrew that count in the same transaction. The rest of the last wedge was rightly excluded.
  The oracle allowed for that only if a sender had reported the extent. It now also counts the frames in the stored logs.
- **500300514, 500300728 (oracle, not changed).** Every copy of a result was corrupted while one holder was cut off or down. Status called the result unreachable. That holder then returned with an inventory that still listed
  its copy: in the first seed by a message from before the corruption, and in the second because it had not read the copy. Status showed the run as complete, with a warning of one copy. The oracle takes a result that was once
  unreachable for a known loss. The registry trusts a listed copy until its receiver reports otherwise, as it does for any corruption that no read has met. Both seeds failed until [the oracle was replaced](../bugs/tests/returned-corrupt-copy-failed-the-oracle.md).
