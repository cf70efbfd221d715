# The duration of CI

The suite took 1,443 to 1,504 s with 8 test processes on 32 cores. The aim was 900 s.

| Option | Outcome |
|---|---|
| Run tests on three quarters of the cores, in the tiers `test`, `test-lowest`, `test-faults` and `mutations` | Kept. |
| Drop the unmutated control runs of pytest checks from `mutations`, which the other tiers already run | Kept. |
| Start the longest test (240 s) first, with `starts_first` | Kept. |
| Share clusters among more tests | Not pursued: a cluster starts in 1.5 s and 8.5 core-seconds. |

The options were not timed separately. Together, one run of f5e163f took 736 s, of which setup was 97 s, `test` 188 s and
`test-lowest` 57 s. One run of ec37362 beside other load took 1,094 s: `test` 315 s, `test-lowest` 77 s, `test-faults`
450 s and `mutations` 122 s.
