# The creator of a run stores its descriptor

## The problem

Up to 0.3.3, a run's name, settings and attachment names were only in the registry. After its loss, the restore guessed which attachment belonged to which frames
from the order of their ids, and named the result `recovered-*`. Records must describe themselves, so that nothing is guessed.

## Who stores it

| Option | Verdict |
|---|---|
| The coordinator, after `CreateRun`, with `OpenSession` waiting for that | Not built. One mechanism would serve new and old runs, and only real runs would have a descriptor. But it adds an etcd transaction and a write in series, and acquisition would depend on the coordinator reaching the receivers' data ports, which it does not today |
| A directive in the receivers' sync | Not built. Syncs come five times a second, so a run would start up to 0.2 s later |
| The creator, after the attachments and before `CreateRun` | Chosen. The order alone gives the invariant: a visible run has a durable descriptor, and a descriptor's attachments were durable. `CreateRun.describe_runs` gives the client and the registry the same `RunInfo` |

The choice has two costs. `create_run` now needs two writable receivers even without attachments. And a creator that dies or loses the race for a name leaves a descriptor for
up to 60 s, until its reservation expires. A loss of the registry in that time exports an empty run, which is harmless: runs with frames get the plain names first.

The coordinator still stores descriptors, for runs of earlier versions and for one whose every copy is lost. The first attempt did that for every run without a
pointer. It failed 116 of the registry's unit tests, whose model clients store no objects and which compare the state across takeovers. So a stored
flag, which is true by default and therefore in every old record, now marks the runs that need one.

A sender of an old run can get acknowledgments in the moments between the upgrade and that write. Those frames are exported like any of 0.3.3: unnamed, or named by a dump.

## How it is found

An attachment may hold any bytes, also a descriptor, so content cannot identify it. No id has the epoch 0, which leaves the origin 0 free as an address. It is in the run's own
collection, so a deletion takes it along without further code, and a run that outlives its source has its own. Nothing updates it, because a run never gains an attachment.

## What it costs

`create_run` on three local receivers with synced writes, 60 calls each, alternating with and without the descriptor's write. The 32-core machine had a load average of 96
in the first measurement and 68 in the second, and its disk was busy, so these are upper bounds. Medians:

| Run | Without | With |
|---|---|---|
| No attachment | 12.2 and 9.2 ms | 24.0 and 16.7 ms |
| One attachment of 1 MiB | 26.9 and 29.4 ms | 34.6 and 36.2 ms |
| Two stages | 24.0 and 48.7 ms | 49.0 and 71.8 ms |

That is one synced write, 7 to 12 ms, for each run or stage. Writing it beside the attachments would hide that, but a descriptor could then name attachments that were never stored.
