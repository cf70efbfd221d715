# A scan with restarted numbers was split despite its bunch ids, and a late port lost its first acquisitions

**Symptom.** With a port that lagged by 0.3 s, 40 acquisitions with distinct bunch ids gave 65 runs. A port that started a scan 5 s late had its first two or three acquisitions discarded as late pieces.

**Rules broken.** Record facts; do not infer them: the matcher counted acquisitions where the ids named them. Nothing irreplaceable is given up by default: it joined the late port to acquisitions that were closed.

**Fix.** While the bunch ids of a burst have only increased, two sequences are of one acquisition exactly if their ranges of ids overlap. A counter that wraps or stands still ends that for the burst. A port no longer joins an acquisition whose frames have
stopped waiting for it, and gets a run of its own. That also holds with continued numbers, where such pieces used to be discarded.

The first version compared only the ids of the first images. Of 109 simulated scans with ids and a lag below `--reorder-timeout`, it split 15, in each of which a port had lost a first frame. With ranges, none is split.

**Tests.** `tests/unit/gateway/test_sls_evidence.py::test_scan_with_increasing_bunch_ids_is_not_split`, `tests/unit/gateway/test_sls_evidence.py::test_bunch_ids_that_repeat_join_no_acquisitions` and
`tests/unit/gateway/test_sls_evidence.py::test_port_that_starts_a_scan_late_loses_no_piece`.
