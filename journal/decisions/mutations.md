# Mutations: evidence that the checks can fail

## Problem

A check that has only ever passed may check nothing. The product must be broken on purpose, in every process of a real
cluster, without a fault switch in the source.

Each mutation is an exact text replacement in a temporary copy of the package, which `PYTHONPATH` puts first for the
servers, the workers and the recording clients. The normal suite asserts that each replacement still matches once.
A catch needs the expected message, not just a failure. That mattered in the first run: one mutation "failed" only
because of an unrelated hang in `Sender.close`, and the history had no trace of the mutation itself.

## Results

`python -m tests.mutations --jobs 4`, three times, on a shared 32-core machine with a load average of 33 to 80. Each
time all 20 mutations were caught and all 12 controls passed, in about 2 minutes (14 minutes of CPU). The messages are
from the first of the three. On deb48ee, with `skip-adoption-before-gaps-are-filled` added, all 21 were caught and all 13 controls
passed.

| Mutation | Scenario | Promise | Violation |
|---|---|---|---|
| `acknowledge-one-copy` | `lost-disk` | 1 | 7 records have no copy |
| `skip-repair` | `lost-disk` | 1 | 109 records have one copy after 30 s |
| `skip-adoption` | `unreported-frames` | 1 | Acknowledged frames 300-496 are lost |
| `accept-conflicting-duplicate` | `leases` | 1 | Frames were acknowledged with other bytes than were read back |
| `answer-reads-before-confirmation` | `unconfirmed-batch` | 1 | The saved count fell from 302 to 300 |
| `skip-token-check` | `leases` | 2 | A superseded token was accepted |
| `restart-tokens-at-takeover` | `unreported-frames` | 2 | Token 7 was granted twice |
| `skip-read-checksums` | `flipped-bits` | 3 | A worker was given other frames than were read back |
| `omit-short-last-wedge` | `leases` | 3 | Wedge 30 has all its frames and no result |
| `advance-watermark-past-hole` | `overflow` | 4 | The final watermark is 47, expected 2 |
| `drop-refused-frame-silently` | `overflow` | 5 | Sends ended in neither an acknowledgment nor an error |
| `omit-refused-frames-from-gaps` | `overflow` | 5 | Frames are neither saved nor reported as gaps |

The other eight need a condition that the local fault runner cannot create, or a race that it cannot aim at.

| Mutation | Test | Condition |
|---|---|---|
| `skip-sync`, `acknowledge-before-sync`, `store-result-once` | `test_acknowledgment_waits_for_fdatasync_of_each_copy` | `fdatasync` blocks in one real receiver, then in the other |
| `skip-directory-sync` | `test_failure_is_not_retried_and_fails_directory` | `fsync` fails; a unit test of the store |
| `ignore-seals` | `test_receiver_refuses_frames_of_an_ended_session` | A direct write under an ended session |
| `skip-seal-check-after-sync` | `test_session_that_ends_during_fdatasync_gets_no_acknowledgment` | The session ends while `fdatasync` blocks |
| `skip-client-checksum` | `test_reader_rejects_a_copy_that_is_corrupted_in_transit` | A receiver flips a bit after its own verification |
| `answer-when-deposed` | `test_deposed_coordinator_wakes_and_confirms_nothing` | A commit waits in the socket of a paused coordinator |

## Holes that the mutations showed

Mutations were also run once each against the scenarios and tests that existed before.

| Mutation | Earlier check | Outcome | Change |
|---|---|---|---|
| `acknowledge-one-copy`, `skip-repair` | `lost-disk` | The qualification failed, but under "the scenario ran to its end" and not under promise 1, although 19 records had no copy | The fault runner records the problem as a violation of promise 1 |
| `skip-adoption` | `crashed-sender` | Survived. Reports leave every 20 ms, so a killed sender has hardly any unreported frame | `unreported-frames` ships: it kills the sender while no coordinator runs |
| Status answered before confirmation | `cluster-restart` | Survived | `unconfirmed-batch` ships: etcd stops first, and paused senders cannot repeat their reports before the readers return |
| `skip-sync` | `cluster-restart` | Survived, as expected: SIGKILL loses no write | The test with a blocked `fdatasync` |
| `skip-seal-check-after-sync`, `skip-client-checksum` | 100 tests of receiver faults, sender faults, bad peers, the main job and the client | Both survived | One new test each |
| `ignore-seals` | `crashed-sender` | Caught, but only by a conflicting duplicate that fell in the 0.1 s after the sender woke | A deterministic test |
| `skip-read-checksums` | `random-faults` | Caught, on one frame in 154 s | `flipped-bits` ships, and takes 22 s |
| `acknowledge-one-copy` | `killed-receiver` | Caught | None |

The first mutation for unconfirmed reads covered status only, and left no trace: each reader was already blocked in
another call when etcd stopped, and read no status until it was back. It now covers every read.

## What this does not show

- The mutations were chosen by reading the source, and each check was chosen for its mutation. This is no mutation score.
- A blocked `fdatasync` shows that the acknowledgment waits for the call, not that the data survives a power loss.
- The catches by scenarios depend on timing, and three runs bound their miss rate only loosely.
- The promises of a run are checked against its read-back. If a qualification stops before that, it fails, but names no
  violation in that run's history.

## A mutation that a real cluster caught only by chance

`answer-reads-before-confirmation` was caught by another symptom than the expected one in a CI run. The scenario needs a reader to see an unconfirmed count, and then the successor's lower one. Each attempt below ran 10 to 24 copies at once, on a loaded machine.

| Attempt | The count fell in |
|---|---|
| The scenario as it was | 8 of 10 runs |
| A slow worker, so that it holds leases when etcd stops | 7 of 20 |
| That worker is paused too, so that it cannot repeat its commits | 16 of 20 |
| The first scenario, with four readers that poll every 20 ms | 15 of 24 |
| All of these | 14 of 24 |
| All of these, with a mutation of the status request alone | 7 of the first 17 to end |

The first three ideas were guesses. The histories then showed that etcd took 13 s to return under load, and that the successor's first answer already had the old count, probably because it had adopted the unreported frames.
In one run the mutation also crashed each coordinator, because it let a parked request's exception escape.

The scenario is unchanged, and runs on the unmutated product as an ordinary fault test. The mutation is now checked by a scripted test of the coordinator, which has no timing. The checker's own rule has unit tests.
What is no longer shown in each CI run is that this scenario would catch this bug.
