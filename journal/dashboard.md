# Status and dashboard

The problem: a person at the beamline has to see in a glance whether processing keeps up, and find one bad wedge among
13,200, without loading the coordinator. Timings are from a 32-core VM that ran other work, three repeats each.

## Decisions

- **The wording is computed once, in Python** (`dashboard/summary.py`). The terminal and the page only lay it out, so
  they cannot disagree, and the verdict has ordinary unit tests.
- **One thread polls, and viewers read its last answer.** A poll is one request, plus three for each viewed run, however
  many viewers there are. The wedge map is run-length encoded: the whole snapshot of a mostly uniform run of 240,000
  wedges was 2.7 kB. A map whose states alternate would be about 1 MB; that was not optimized.
- **Cells are grouped instead of shrunk.** At 240,000 wedges a cell would be one pixel. A cell shows the most urgent of
  its wedges (30 at 1920 x 1080), and a click selects that one. A redraw takes 47 to 53 ms, and 65 to 79 ms for 13,200
  ungrouped cells (headless Chromium, no GPU).
- **Tokens go to the page as strings**, because a JavaScript number rounds them above 2**53.

## What was wrong at first

- The page had no login, only a check of the `Host` header, so every user of a shared host could read it. The data is now
  under a secret path, which also defeats DNS rebinding and made that check and its option unnecessary. A cookie was
  rejected, because browsers send it to every port of a host.
- The first verdict said "Draining" whenever a backlog and a worker existed. That is wrong if the workers have another
  fingerprint. It now looks at leases and completions, and says "Not served".
- Gaps were thin pink crosses on the dark background. With Chromium's achromatopsia emulation, a row of them nearly
  vanished among the done wedges. They are now light crossed squares, and the start of each stretch gets a ring.
- Nodes were listed by name, and at 1366 x 768 the ninth was already scrolled out of view. Unhealthy nodes now come first.

## Large outputs

| Case | First attempt | Now |
|---|---|---|
| Statuses of 1,000 runs | One request at a time: 4.2 to 4.5 s, because each read waits for an etcd transaction | 64 threads, whose requests share transactions: 0.53 to 0.55 s. The whole `run list` takes 1.2 to 1.5 s |
| `gaps`, 660,000 gaps, as text | One write a line, with `PYTHONUNBUFFERED=1`: 4.0 to 5.0 s | One write in all, and no transposition with `zip`: 2.5 to 3.2 s. The two changes were not timed separately |
| `gaps --json`, the same run | 1.5 to 1.7 s | Unchanged |
