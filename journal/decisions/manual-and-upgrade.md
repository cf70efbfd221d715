# The manual, and the upgrade to 0.2.0

## The manual

`docs/` had grown from 21,000 to 24,100 words (`wc -w`), mostly in table cells, and no page led from a detector to merged data.

| Text | Decision |
|---|---|
| Tables of commands and options | Removed. `--help` is generated from the code, and a test checks that each command is still named |
| The same fault under guarantees, operations and deployment | Its cost is under guarantees, and its procedure under operations |
| Figures of single components | Moved to `benchmarks/README.md` |
| Byte layouts and registry keys | Kept whole. The qualification's hooks are written from them, not from the code |

The tutorial is tested by running its own `sh` blocks in one shell, with only the directory and two ports replaced. A copy of
the commands in the test could drift from the page. `set -e` does not see a background job fail, so the test counts them.
It takes 19 s, or 79 s with CrystFEL and DIALS, on a busy machine.

`dials.scale` of DIALS 3.26 failed with `array is not writeable`. The first guess, its minimizer, was wrong: the traceback
ended in a conversion from pandas 3.0.6, and with pandas 2 it ran. Its overall CC1/2 was then 0.005. That suggested masked pixels in
the reflections, also wrongly: the largest intensity was 5,162, and one of 25 crystals had been given a scale of 0.004.
The simulator then repeated 16 crystals, which share few reflections. It now gives [distinct ones](../measurements/merge-validation.md).

## What 0.1.0's users would meet

Three checks:

1. A diff of every public signature, status field and command option. Only `Run.record_export` had gone, and one default had changed.
   It stays removed: it let a caller assert an export, and deletion now reads one back.
2. A diff of the manuals. It gave most of the upgrade steps, since behavior had changed under unchanged signatures.
3. A cluster created by 0490d7a on etcd 3.4.16, restarted in place by this version on 3.4.23, and then given the old manual's
   examples. All ran. `run delete` refused until the exports were repeated, which rewrote no wedge file.

One change had no gain for users. For a results file behind a symbolic link, the index had moved from the link's side to the
target's, where deletion needs it. A reader of `FILE.index.json` would have found none, or a stale one. That name is now a link too.

## Fixtures

The fixtures named `0.1.0` came from earlier commits, so 0490d7a wrote its own. The one of 0.2.0 has released frames, and the
registry names their archive by an absolute path. A fixed path would collide between test processes. The restore instead replaces
the encoded path in etcd's values, which is valid because MessagePack arrays count items, not bytes. Release starts only on
half-full receivers, so a run of zeros fills them and is then deleted.
