# Frames that wait for the registry

The data plane should need no registry. Two kinds of frame do: those of a sealed session need a new one, and a repeat of a
saved frame needs the checksum that the registry pinned.

## The problem

- `send_frame` fetched that checksum on the caller's thread. Under faults on separate machines, a load with 1% of repeats
  stopped whenever the registry did, for up to 14.7 s ([faults-on-separate-machines.md](../measurements/faults-on-separate-machines.md)).
  A detector's thread must not stop.
- Frames of a sealed session failed with the first call that timed out, after 30 s. Other frames wait 10 minutes. A sender
  that is cut off from the registry is sealed for that very reason, so the default lost frames that it could have kept.

## Options

| Design | Result |
|---|---|
| Keep every checksum in the sender | Not built: 16 bytes for each of 24 M frames, all fetched before a resumed sender can start |
| Suspend a repeat like a sealed frame, with its bytes (5a70948) | One mechanism, but four faults: see below |
| Keep only the repeat's size and checksum, grouped by page of 4,096 frames | Chosen |

The second design passed every test. An independent review, which ran it beside the old code, found:

| Fault | Old code | With the bytes | By page |
|---|---|---|---|
| 200 repeats, then 200 new frames, into a buffer of 200 under `refuse` | No gap | **200 gaps** | No gap |
| 102,400 repeats over 200 pages with `timeout=2` | None failed | **79,259 failed**: age counted from the send, not from the last progress | None failed |
| 400,000 repeats in order, two or three runs | 3.6 to 3.7 s | **15.0 s**: each page scanned every waiting frame | 5.2 to 5.3 s; 4.6 s with the futures of a page resolved together |
| Other bytes that fail before the comparison | Rare: only when the registry was down | **`close` raised nothing**, because the number was saved | `close` names them |

It also found that waiting frames logged no warning. The wrong guess was that a repeat is just another waiting frame: it must
not take space from new ones, and its failure cannot be judged by the saved set.

The price is a resend that is 25% slower. Under `refuse`, an unpaced resend of 85,000 frames/s outran the checks, and 444 of
400,000 repeats were refused. Those are errors on their futures and in `close`, and no gaps.

A repeat keeps its bytes only if the frame was lost when the session opened, since it then restores the frame.
