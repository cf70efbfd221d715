# A scan with restarted numbers was split by a lagging port, and could be mixed by one that had missed an acquisition

**Symptom.** `nextframenumber` restarted the numbering for each acquisition of a scan, which had no pause of `--reorder-timeout`. A port that lagged by more than one acquisition got runs of its own throughout.

**Rule broken.** Record facts; do not infer them. The fact that decides is how many acquisitions each port has started when the scan ends. The matcher gave up after three timeouts, although the readers had room to wait.

**Fix.** What cannot be matched earlier waits for the end of its burst, while each port's waiting pieces take at most half of its reader's queue, and at most 1,024 sequences wait. Scans in which the ports agree are matched as early as before.

## What the search for that fix found

120 seeded scans ran in `tests/unit/gateway/sls_simulation.py`, with three ports, 20 to 70 acquisitions of 1 or 10 frames, and pauses of 0.1 to 0.4 s. In 68, one port lagged by up to 0.9 s. In 52, one port missed one acquisition,
and every lag was below half a pause. The earlier random schedules had at most five acquisitions, so they rarely reached the rule for a burst that goes on.

| Scans | Before: whole, split, lost pieces, mixed | After |
|---|---|---|
| A port lags | 27, 32, 9, 0 | 61, 7, 0, 0. The seven exceed the limit of 512 pieces |
| A port misses an acquisition | 0, 29, 2, 21 | 0, 52, 0, 0 |

- **Mixed.** A port that had missed an acquisition, and led the others by the length of one, had their count for a moment in each cycle, and was joined to the previous acquisition. The stated limit did not cover that.
  Two sequences of a running burst must now have started closer to each other than to a later one. That left one mixed scan: a gateway's very first sequences were joined as soon as both had ended,
  before a restart of the numbering could show. Unless they ran at the same time, they now wait until no port has started one for a second.
- **Lost.** With restarted numbers every pending sequence overlaps every acquisition, so the frames of the majority awaited the separated port for the whole scan. After `--silence-timeout`, which is 8 s in the simulation, the 33rd such run closed the oldest
  with its pieces. An acquisition that is over now awaits only a sequence with its own index. Its silence also counts from its opening at the earliest.
- **Slow.** The first version compared each young sequence with all 1,000 waiting ones, and a simulated scan of 125 acquisitions on eight ports did not end within 100 s on a loaded machine. With an index by burst and position, a call takes 2 ms of CPU time (median), and at most 50 ms.

## What cannot be known

Let the acquisitions start every T seconds, with equal headers, and without bunch ids. In world A, port p lags by d + T. In world B, its queue has dropped the whole first acquisition with the end message, and it lags by d.
In both, its k-th sequence arrives at d + kT with the same headers, so the gateway gets the same headers at the same times until the scan ends. Only then does port p deliver one more sequence in A. The k-th sequence belongs to
acquisition k in A, and to k + 1 in B. Any rule that joins it before the end is therefore wrong in one world, and gives images that look valid. Waiting needs memory in proportion to the scan, and a full reader loses frames.
So beyond a bound, the only answer that is wrong in neither world is to store the port's pieces in runs of their own. The scan's end then tells the worlds apart, but no command joins stored runs.
That permanent split is a limit of memory, and not an unknowable fact.

The end shows only *that* a port has missed an acquisition. Worlds in which it has missed different ones, with lags that change accordingly, give the same messages. So its pieces are separated in the whole burst, however short that is, and also before the miss.

If the acquisitions are more than `--reorder-timeout` apart, each is a burst of its own, and is matched before the scan ends. A port that lags by d + T is then joined as in world B. So a lag of more than `--reorder-timeout` can mix acquisitions by itself.
In 36 simulated scans without bunch ids and with a lag of 1.2 to 4 s, that happened in the 13 whose lag was near a multiple of T. The limit in the guarantees had omitted this case.

The same pair of worlds, with d between -T and 0, shows that no rule can both join a port that lags by less than T, and never mix. The gateway joins the nearest start, so that mixing needs both a missed acquisition and lags that differ by T/2.

| Other evidence | Why it is not used |
|---|---|
| Equal bunch ids that have repeated or decreased | Different ids prove different pulses, and are used for that. Equal ones prove the same pulse only if the timing system does not repeat them. So they are used only [while they have only increased](scan-with-bunch-ids.md) |
| `fileIndex` | Each receiver has its own, so an offset between two looks like a lag |
| `rx_jsonpara` | It identifies an acquisition only if the user changes it for each |

**Tests.** `tests/unit/gateway/test_sls_schedules.py::test_long_scan_with_restarted_numbers_and_a_lagging_port_is_not_split`,
`tests/unit/gateway/test_sls_schedules.py::test_scan_that_cannot_wait_for_its_end_separates_a_port_that_is_behind`,
`tests/unit/gateway/test_sls_schedules.py::test_leading_port_that_has_missed_an_acquisition_of_a_scan_is_not_joined` and
`tests/unit/gateway/test_sls_schedules.py::test_acquisitions_that_have_waited_longer_than_the_silence_timeout_are_stored`.

## A lag of a whole acquisition

A second reader showed that a lag above `--reorder-timeout` is no unknowable case. With a lag of 2 s and one start every 2 s, the real gateway mixed 22 of 30 frames, although each acquisition had its own `rx_jsonpara` and armed count.
Sequences of different ports with restarted numbers must now agree in both, as the segments of one port already had to. The cost is that modules with different `rx_jsonpara` values are not joined in such a scan.

**Left open then.** With equal headers the pieces are still mixed. Separating the port would be safe, so this is a known issue and not a limit.

**Later.** The runs of a scan with equal headers [are now paused](restarted-numbers-join-acquisitions.md) (`test_port_that_lags_by_a_whole_acquisition_is_not_joined_to_the_next`), and the acquisition of their pieces is [a stated limit](../../../docs/guarantees.md#a-jungfraus-frames).
