# Wedges with unreachable frames are not granted

## The problem

Two of six receivers died 3 s apart while a run had a backlog. The registry listed some of that run's frames as unreachable,
and granted their wedges all the same. Each grant held a slot until its read timed out after 30 s, so a new run on the
other four receivers got almost no slots. That breaks promise 3: a failing wedge must block no other.

## Options

| Option | Verdict |
|---|---|
| A shorter read timeout | It would fail reads that wait behind ingest, and still waste a slot for each retry |
| The worker asks the registry after its first failed read | One more call and a failure count for each wedge, to learn what the registry knew at the grant |
| The grant omits wedges with a frame that is listed as lost and is not in the archive | Chosen. Parked claims run again on each tick, so the wedge is granted within a tick of its receiver's return. With no lost record it costs one test of an empty dictionary |

Attachments are not considered: a processor reads them only if it needs them, and they have up to five copies.
A wedge that was granted just before its frames were listed as lost still costs its slot one timeout.
Status counts the omitted wedges in `unreachable_wedge_count`, so that idle workers are not blamed for them.
