# A run and its stages are one thing, and an unknown figure is not zero

## The problem

Testers (models) who used the product as a pump-probe group would found several answers that were wrong without any fault:

| Shown | True |
|---|---|
| A run was green and "Complete" | Its indexing stage had no worker |
| A stage was "ok", with `-` for indexing | 0 of 63 hits were indexed, because the distance was wrong |
| Each group had 0 hits and 0.0% | The processor set only a `hits` counter, so the hits of each group were unknown |
| One stage had two indexing rates | The terminal divided by the stage's own hits, and the page by its parent's |
| The delays `1` and `1.0` were two groups, and one was `0.10000000149011612` | They were one delay, and 0.1 |
| `additional_worker_count` was 0 | The backlog grew without any worker |
| `merge` accepted P43212, and blamed an indexing ambiguity | The crystals were orthorhombic, with a and b 3% apart |

They have two causes. Each view assembled its own picture from the status of one run, and several figures used 0 for "not known".

## Stages

| Option | Verdict |
|---|---|
| Each client fetches the stages and joins them | The page did that for its table only. The terminal, `--strict`, `run list` and the metric would each need the same join |
| `is_complete` of a run waits for its stages | It would change what `wait_until_complete` waits for, and hang programs that start the stage's workers afterwards |
| The registry nests `stage_statuses`, and adds their findings to the run's | Chosen. Every view gets it from `findings`. A status call for a run with one stage describes two runs, and the cluster's status describes each run once, as before |

The terminal and the page now share `health/group_table.py`. The page had estimated the hits of a stage whose parent passes on
whole wedges as `max(own hits, min(frames, parent's hits))`. That estimate is gone: the denominator of a stage is the frames
that it has processed, and each rate names its denominator.

## Names of numbers

A detector may send a 32-bit float, and CBOR decoders return it as a 64-bit one, so the worker cannot see the original type.

| Option | Verdict |
|---|---|
| Convert `np.float32` in `send_image` | It would miss detectors, and change the bytes of a repeated frame |
| Round to 7 digits | It merges 123456792 and 123456793 |
| Whole numbers stay exact. Another value that is exactly a 32-bit float gets the shortest decimal that identifies it, and any other gets 15 digits | Chosen. Distinct 32-bit values keep distinct names. 64-bit values that differ after the fifteenth digit share one, which joins 0.1 + 0.2 with 0.3 |

## The space group

Each crystal was tested alone, within 5%, because single cells scatter. That cannot see a lattice that is 3% from the
symmetry. The mean can: it must fit within 1% and 1°, plus four standard errors, from five crystals on. With a scatter of 0.75% and
0.4°, none of 150 modelled runs of 1, 5 and 30 crystals was refused in its true group. The 1% is a judgement for
errors of the geometry, and has not been calibrated on real data. A monoclinic cell with β = 90.3° fits any axis setting, so the
unique axis that CrystFEL declares is compared too.
