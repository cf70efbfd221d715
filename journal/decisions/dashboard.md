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

## A second walk through the page

In Chromium at 1280 x 800 and 390 x 844, on a live cluster: too few workers, a paused archiver, a paused receiver, filling and full disks,
30 failing wedges, gaps before and after their exclusion, frames that are not images, and a tap on a phone. Four faults were found and fixed:

- A typed wedge index did nothing until Enter.
- A suggested command broke at the hyphen of a run's name.
- The archive's row was scrolled out of the node list while the run list was half empty.
- The count of unverified results was only in the "ok" headline, so any warning hid it.

Left: with four notices the page scrolls at 1280 x 800, and a long reason for a gap loses its beginning.

## Groups and the merge

- **Each merge is a `wedgeline merge --follow --json` process.** A thread would share the GIL with the status poll while it parses
  a backlog, and a stopped merge would not return its memory. The process also makes the page and the command agree by
  construction. The thread was not built, so the two were not compared.
- **A merge continues after its page is closed**, because a restart reads every result again. Four are kept. Plain LRU eviction was
  rejected: five open pages would restart each other's merges forever.
- **The table of groups joins a run with its indexing stage.** Alone, the parent shows no crystals and the stage shows a hit rate near
  100%. The indexing rate divides by the hits that the stage has processed, since the parent's hits would make it fall whenever the stage lags.
  Past 64 values the two runs can name different values, so only the totals are joined.
- **Each group is plotted against its own crystals**, so that the curves of light and dark lie on each other unless their quality differs.
- **`--d-min` was added after the first screenshot.** With 290 simulated crystals, completeness to the detector's corners (1.93 Å) was
  84%, although every shell to its edge (2.5 Å) was about complete.

Open: one space group serves every run of a dashboard; the page merges one run, not a sample's several runs; it shows the cell's
mean and standard deviation, not its histogram; the styles of curves repeat after six groups.
