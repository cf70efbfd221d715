# The registry's layers

## The problem

`frame_sets`, `runs`, `replicas` and `archive` imported each other, and `State` imported all four. No module was in a cycle, but the
packages were, so the import linter could say nothing about them.

## Cause and options

Each package held two kinds of module: data that `State` owns, such as `Run` and `Locations`, and handlers that take `State`.

| Option | Verdict |
|---|---|
| Split `State` into one object for each package | Rejected on paper. One report of frames changes a frame set, its runs, the required copies and the releases in one group, so each handler would take most of the objects again |
| Exempt the imports of data modules in the linter | Rejected: the exemptions would be the rule |
| Move the data to `model/`, below `State` | **Chosen.** With the queries in `status/` and finishing in `runs/`, the order held without a change to any function |

The contract is exhaustive, so a new module must be given a layer. It orders imports only: every handler can still reach all of `State`.

## What was removed

The invariants moved to the tests, which alone ran them. Queries now park by raising, as they already did for a packed part, which removed
five repeated checks and a wrapper. Relays, the search for lost results, shared status replies and the recovery of rows were examined and
kept, since each answers a fault or a load that a test or benchmark has.
