# Why the known issues grew from 35 to 66, and what removed them

## The problem

Versions 0.3.1 to 0.3.3 did nothing but fix bugs, each with a test. The list of known issues grew all the same:

| Version | Known issues | Tests expected to fail |
|---|---|---|
| 0.3.0 | 35 | 42 |
| 0.3.1 | 36 | 43 |
| 0.3.2 | 59 | |
| 0.3.3 | 66 | 92 |

In one round of 0.3.1, testers (models) found 20 bugs in the fixes, and 13 of those were regressions.

## The cause

Most bugs were wrong guesses about a fact that nobody had recorded. A fix made the guess more elaborate, and the next tester found a
case between its branches. Several fixes were undone, because they were wrong for other inputs that looked the same.

| The code guessed | Known issues | What replaced the guess |
|---|---|---|
| What a restored registry had forgotten | 14 | [A registry id has one history](one-history-per-registry-id.md) |
| Which frames a file of a given name holds | 5 | [Archive files are written once](write-once-archive.md), with [checksums](pixel-checksums.md) |
| What an old file means, at each read | 3 | [One migration](migration.md) |
| A frame count, from liveness and layouts | 7 | [Declared counts](declared-counts.md) |
| Why a frame was excluded | 4 | [Optional frames](optional-frames.md) |
| What a program will read, by parsing it | 6 | [Digests of what it did load](code-identity.md) |
| Whether a program had overwritten its output | 4 | [A write-only pipe](write-only-result-pipe.md) |
| An image's series, from dates and positions | 6 | [The two ids](series-by-ids.md) |
| What a sender will write | 3 | [A declared reservation](repair-reservation.md) |

The other 14 were local defects, or limits that no code can remove.

## What the redesign did, and did not

Of the 66, one is still listed. Not all of the others became right answers: where the fact cannot be known, the product now refuses or
says that it is uncertain, and [the guarantees](../../docs/guarantees.md#what-cannot-be-known) state that. Those cases left the list by
an argument and not by a fix, so each argument had a second reader. That reader found four of them unsound, and they were fixed in the code.

The first version of the redesign had bugs of its own. Three independent checks found 35, two of which lost data. They clustered where a guess
had crept back in: a file that changed during an attempt "is a log", and a gateway that stops "has seen the end". We had expected
the deleted code to outweigh the new code. It did not, because the export of a lost registry and the migration are new.

## Later checks

The counts above are those of the first three checks. Later checks found 22 more defects, three of them losses in the
archive. In the last one, concurrent deletions of an archived run and its stage refused the stage with "no verified export
holds" (3 of 14 pairs): the registry took "not asked to verify" for "not found". The client now compares the plan that it
verified with the present one, and verifies again if the plan has grown. Reading every shared frame for each deletion would
also have worked, but a stage's deletion would then take as long as its parent's.
