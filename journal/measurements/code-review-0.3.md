# An independent review of the size of the source after 0.2.0

The Python source had grown from 41,160 lines at c7a183d to 48,384. The aim was to return below 41,000 by removing
mechanisms, with documented behavior, error messages, stored formats and measured speed paths unchanged.

**The aim was missed. The review removed 128 lines net.** The guess behind it was that the redesigns had left their
predecessors in place. They had not: only two helpers had outlived their callers.

A model that wrote none of the code read `cli`, `client`, `cluster`, `health`, `rpc`, `synthetic`, `worker`, `archive` and the
Python of `dashboard`; most of `formats`, `storage`, `qualification`, `gateway` and `sender`; and two fifths of `registry`.
`receiver`, `transport`, `flow` and most of `protocol` got only the scripted checks. It found no fault that loses data.

## Scripted checks

| Check | Found |
|---|---|
| vulture | One method that only tests call. The rest are callbacks, public API and fields of JSON reports |
| References resolved by mypy's types, so that a shared name hides nothing | Nothing more to remove. It missed `ControlDriver.call`, which a text search found |
| Optional parameters that no caller in the source passes | Five, each set by a test or a benchmark |
| Messages that are never built, and their optional fields that are never set | None |
| Unreachable statements; CSS classes and JavaScript functions without a use | None that is real |
| Runs of six equal or same-shaped lines | 41 pairs after the review, 35 of them by shape alone. Those examined are option lists and struct fields |

## Removed

| Change | Lines |
|---|---|
| One `RunName` argument for the commands, and one interrupt handler for both kinds of qualification | -43 |
| The history's decoder is derived from the subclasses of `Event` | -32 |
| `protocol/gaps.py` and `format_numbers` replace six conversions of gaps to bitmaps, and the nested formatting calls; a test helper moved to the tests | -22 |
| The worker's `Output`, which repeated each field of `Completed` | -19 |
| `storage/atomic_file.py`, which had one caller left since exports use `fenced_file.py` | -18 |
| `RecordClient.iter_objects`, which `ObjectReader` had replaced | -9 |
| The process handling in both subclasses of the qualification's `Node` | -6 |
| Three checks of a reply's type became `unwrap_reply` | -4 |
| `client/run.py` split into `creation.py`, `run_reader.py` and `run.py`; the deletion audit lost its own result paging | +5 |
| Longer names, and the safety argument of `Sealer._is_sealing_complete` | +20 |

The empty extra `hdf5` is gone too. One shared retry helper for two refusals in `qualification` was written and reverted: it
added a line.

## Renamed

| Before | After |
|---|---|
| `ballast` | `filler_file`. The file on disk keeps its name |
| `judgments`, `unspread_metadata`, `_wholly_dirty` | `assessments`, `metadata_below_target`, `_needs_full_assessment` |
| `_is_holding_back`, `wait_until_solved` | `_is_throttled`, `poll_until_no_error` |
| To seal a segment | To finalize it. Only a session is sealed |
| The registry's `Catalog` and `Copies` | `RunRequests` and `FileCopies` |

"Release" still has two meanings for users, that of a lease and that of archived frames, because both are in the released API.

## Considered and kept

Sizes with "about" are estimates. The others count whole files.

| Mechanism | Lines | Why it stays |
|---|---|---|
| `formats/cbor.py` beside cbor2, and `gateway/zmtp.py` beside pyzmq | 306 | Both libraries copy the pixels. See [gateway-receive-path](../decisions/gateway-receive-path.md) |
| `cluster/etcd_log.py`, in place of etcd's tools | 208 | The launch guard needs the voters and the position of a member that does not run |
| Two sources of etcd, and the trial launch | 180 | Hosts without APT; the guard must not give up a log for an executable that fails |
| The sender's helper process | 314 | A measured speed path |
| Free-threaded CPython for receivers, with a fallback | 124 | A measured speed path, and a receiver must start without a download |
| `worker/interruption.py`, now that results can declare their frames | 110 | A processor that declares nothing can still return a truncated result |
| `fenced_file.py`, in place of a lock | 122 | A paused archiver would block all others |
| A gateway reads one connection in a thread, and several in processes | about 25 | One path would add a process and a round trip to the usual case. Not measured |
| A worker forks its first children and spawns later ones | about 25 | A fork saves the imports, but is unsafe once there are threads |
| A second diffraction model in `synthetic/stream_v2.py` | about 35 | Its images are the workload of the gateway's tests and benchmarks |
| Three loops that follow a record into the archive during a read | about 15 to gain | They differ in whether a registry outage fails the read |
| The unions of requests and replies in `protocol/control.py` | about 90 | mypy narrows on them, and one is the list of what a worker credential may do |
| `ControlDriver.call`, which only the scale benchmark uses | 13 | The benchmark should wait for replies through the driver that it measures |
| Readers of files and registry records of 0.1.0 and 0.2.0 | Not counted | Stored data must open |

## What could go, at the price of a documented feature

The counts are of the Python files that serve only that feature, or nearly so.

| Feature | Lines |
|---|---|
| `qualify run`, `record` and `check`, and `demo` | 4,646 |
| The Stream V2 gateway. Its reader processes, for several connections and hosts, are 630 of these | 3,275 |
| The continuous archive with release, `--keep hits` and drafts, leaving one-time exports. More lines are in shared files | 1,345 |
| `qualify capacity` | 987 |
| `worker --command`, with the CrystFEL and DIALS formats | 901 |

The source had 48,688 lines after the review, since other changes landed during it. Returning to 41,000 takes the first two
rows together. Of all lines, 7,820 are blank, 4,228 are imports, and 3,625 are docstrings or whole-line comments.
