# A series starts from a frame set that was granted in advance

## The problem

A new series waited for `ReserveRun`, `CreateRun` and `OpenSession`, and for a status call that only fed a warning. The default buffer of 4 GiB held 0.4 s of
the detector's 9.9 GB/s, and a takeover lasts a second or two. So a fault that costs an open sender nothing cost a new series most of its images.

`python -m benchmarks.gateway_outage`, with default settings, eight endpoints, 9 MB images and six discarding receivers on one idle 32-core VM with 128 GiB.
a3707d1f and the new code ran alternately, three times each:

| Case | Images dropped before | After | The buffer's peak before | After |
|---|---|---|---|---|
| The active coordinator is killed, and 3,000 images are due at 9.9 GB/s | 0, 716, 909 | 0, 0, 0 | 2.1, 4.0, 4.0 GB | 0.4, 0.2, 0.3 GB |
| Every registry node is killed, and 64 series of 47 images follow at 4.5 GB/s | 2,625 of 3,008 each time | 0, 0, 0 | 4.0 GB | 0.2, 0.2, 0.3 GB |

The first case did not deliver its rate. One machine carries about 5 GB/s through emitters, gateway and receivers, so the emitters ended 2.2 to 4.0 s late,
which is 4.0 to 5.5 GB/s. The old run without a drop was the slowest of those. In the second case the old code saved no image during the outage, and the new one all.
Every run was finished 2.3 to 2.8 s after the registry's processes were started, against 2.8 to 3.1 s.

Each change by itself, with a takeover, in the same way. That VM was disturbed: its CPUs waited up to 26 s for the host, and the emitters were up to 2.3 s late.

| Case | Dropped without grants | With | The buffer's peak without grants | With |
|---|---|---|---|---|
| Only grants: `--frame-size 2250000 --buffer 1GiB`, which is the old 0.4 s of buffer at 1,100 images a second | 701, 777, 1,053 of 3,000 | 0, 0, **78** | 1.0 GB | 0.2, 0.1, 1.0 GB |
| Only the buffer: `--rate 500 --images 1500 --buffer 63GiB` | 0, 0, 0 | 0, 0, 0 | 2.4, 3.4, 4.6 GB | 0.3, 0.4, 0.2 GB |

The 78 are unexplained: that run's buffer filled, so something stalled for 0.35 s. Six further runs of that case on an undisturbed VM, each beside a control
with `--fault none`, dropped nothing. Both kinds had a peak of 0.1 GB, and emitters 0.6 to 1.5 s late, so those runs show no cost of the takeover.
The [blocked writers](../bugs/gateway/blocked-writers-stop-new-series.md) do not explain them: that case has one series, and the bug needs as many as there are threads.

## The buffer's default

It is now half of the memory limit, from the function that sizes a receiver's pool: 67.6 GB on that VM, or by calculation 5.5 s of 9 MB images at 1,100 a second. Memory is taken only
as the buffer fills. The buffer alone would cover a takeover on such a host, but not on one with 32 GB, and its images die with the gateway. With grants, it
remains for the receivers' outages, and for the series that still need the registry.

## What a grant is

| Option | Verdict |
|---|---|
| A real frame set with an open session, and no run | Not built. About 30 lines of the registry take `min(frame_set.run_ids)` or walk the active sessions. Each would need an exception, and 64 idle sessions would be sealed, counted in status and scanned in every step |
| A hidden run that is renamed later | Not built. `RunInfo` is immutable, and workers, archivers and clients cache it |
| Ids that the gateway invents | Not built. The registry could not tell such frames from those of a deleted frame set, and could never prove that no further one exists |
| A record that holds only ids, and that becomes a run and a session in one transaction | Chosen. The rest of the registry needed four facts: receivers accept its session, its collections have no orphans, it records disk losses, and an absent disk is not abandoned while it has one |

The safety argument is at the top of `registry/runs/grant_recovery.py`.

## One path, and no fallback

A fallback would try `create_run`, and take a grant after a timeout. It needs a timeout on the detector's path, it must find out whether the abandoned
`CreateRun` took effect, and it would run only in outages. So every series starts from a grant, and every test of the gateway exercises that. It has three costs.

| Cost | Remedy |
|---|---|
| Runs are listed by id, and a spare grant can be hours old. A run that an operator had created would look newer than the next 64 series | The gateway renews each second, and exchanges its spare grants when a later run exists. Its own runs take the lowest ids, so they cause no exchange |
| The primaries of a grant would omit a receiver that joined later | A grant has none. The gateway derives them from the membership that it has cached |
| `export cluster` concluded that a run was deleted if a run with a higher id had its name. A descriptor can now have a name that was taken | Such descriptors have `has_granted_ids`, and take no part in that proof. A deleted run of a gateway that a receiver still holds is then exported like any other, unless a dump has its tombstone |

Grants share their object ids, since an address includes the run's id. Otherwise an exchange would use 64 times 68 ids instead of about 260, out of 2^32 in an epoch.

## Who binds

The first plan was to recover a grant when its gateway was found dead. That is a second liveness rule beside that of sessions, and the frames of a
gateway that is alive but cut off would get no repair. Instead the registry binds any grant whose descriptor a receiver lists, with an *open* session.
Sealing, repair and status then need nothing new. Liveness matters only for unused grants, where a wrong verdict costs nothing, so their timeout can be 10 minutes.
A successor with the same endpoints has them revoked at once, which keeps restarts from accumulating them.

The gateway sends `BindGrant` and goes on without its reply. No sender needed a change for that: calls are handled in order, and that handler never parks.
For the same reason it is exempt from the quota of etcd.

## The finish

Without it, a gateway that ended during the outage would leave 64 open runs. Its successor finishes such a run only after a new series or five minutes, and lists
the rest of an early stop as a gap. So the gateway stores the finish as one more object, but only if the binding has no answer when the series closes.

The first version read that object only while it bound the grant, and waited while two failure domains were absent. An independent review showed that this misses the
usual order for a gateway that is cut off from a live registry: the run is bound within a second, the finish comes later, and was dropped as an orphan. The simulation had
no such fault, and its check excused a run that the gateway had bound. The frame set now records the id, the finish is applied whenever it appears, and the wait is gone.
The same review found that a successor replaced the reason of a stored finish that had not taken effect yet.

A tester then found that a series which began before the outage stored no finish, because its run was bound. SIGTERM waited for the whole timeout, and the successor
listed the rest of an early stop as a gap. The writer of a closed series now sends one `GetRun`, and stores the finish if that has no answer within 1 s. The registry needed no change.
An outage that began after that answer still cost the finish, if the gateway was killed too. Storing the finish of every series was not built: it adds a synced object and its deletion to each.
Only one finish differs from what a successor declares without it, that of a series which ends short of its armed count. Such a series now stores its finish before its first call to the registry.
The first version waited for that write without a timeout. A tester found that the registry then got no finish while the receivers were down, so the write now gives way after 1 s without progress.
A kill before either has the finish is the case of a gateway that was down when the series ended, and so is a kill while an idle writer, which has given up its thread to other series, is already blocked in closing its sender.

The first version recorded in the metadata that a series is unordered, and made a series that became so later wait for the registry, as an older run does.
With a buffer of half the memory, one malformed message then kept up to 32 GB unsaved. Now the finish has that fact, and a run that the registry binds by itself counts as unordered until its gateway says otherwise.

## Threads and senders

A writer that blocked in its finish kept its thread, and there are 24. A writer whose series is stored now parks, and keeps only its sender, which has the
rows to report. Aborting that sender would have freed it too, but would make every outage end in 64 seals, which need all failure domains but one.

| 64 parked senders, six receivers | The idle gateway's CPU |
|---|---|
| Each is ticked every 10 ms, like any sender with unreported frames | 0.29 cores |
| One that waits only for the registry is ticked four times a second | 0.14 |
| It also no longer makes the loop wake every 10 ms | 0.08 |
| No parked sender | 0.01 |

These are single measurements over 4 s on a shared machine. What remains is probably the 768 heartbeats a second, which keep the sessions open when the registry returns.

Parking covered only the writers of binding runs. Any other writer kept its thread during a call to the registry, and 24 of those stopped all later series.
[The bug's entry](../bugs/gateway/blocked-writers-stop-new-series.md) has the fix and its alternatives.

## A split acquisition of a JUNGFRAU

A starting gateway waits 2 s for the lookup of its predecessor's run, because its readers start only after that. The rest of the acquisition then gets a new key,
and the search for a split compared keys. That run now records `first_received_image_id`, and the search applies the rule that would have resumed the first run.
Comparing only the fingerprints was rejected: it would also report a new acquisition whose numbering was set back. The first run stays unfinished until the writer
of the second has created its run, since both wait for the registry's return, and the search could otherwise come first.

## A stop that finished its own run

One test failed once at a load of 160: a third gateway never logged a finish. The search for abandoned runs now waits for `AwaitEarlierRuns`, and a stop waits for the return
of its grants. Both widened an older race, in which the search lists the gateway's own open run after the stop has ended its writer, and declares its armed count.
The log of that failure was gone, so the cause is inferred. A test that holds the search until the stop reproduces the wrong finish, and a stopping gateway now finishes no abandoned run.

## What still waits

A series without a start message, or with ids that an earlier run has, needs the lookup of that run. With repeated ids, the lookup also pauses earlier
unordered runs, and a successor takes the new run as proof that this was done. Deferring it would lose those pauses with the gateway, so it was not built.
Such a series has the buffer, as before. A gateway that starts during the outage has no grants: grants on its own disk would need a proof that it has not used them.

## What the simulation found

`tests/simulation/test_gateway_death.py` kills or pauses the gateway after each of 31 steps, under seven faults. 3,500 further random plans found no lost frame.

| Finding | Change |
|---|---|
| After a suffix, the descriptor with the requested name stayed on two receivers for good | A descriptor that the coordinator has replaced is an orphan |
| `run list` kept a cached row "One copy" after the repair of an unreported frame | Such a frame now prevents the caching |
| A paused gateway wrote one unacknowledged copy of a frame after its grant was deleted | The deletion of a revoked grant raises the bound below which an unknown frame set gets a tombstone |
| The mutation that deletes a revoked grant without the inventories survived at first, because the one prompt receiver usually had the descriptor | The fault now also delays all receivers |
| The mutation that returns a taken grant survived in an outage, because `BindGrant` precedes the next renewal | It is caught with a slow gateway |
