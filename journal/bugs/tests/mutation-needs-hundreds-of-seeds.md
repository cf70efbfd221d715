# Two mutations of the simulation took hundreds of seeds to show

**Found by** continuous integration. `test_mutation_is_caught[copy_optional_frames]` reached its timeout of 600 s in two runs at a load average of 250, and `exclude_without_revoking` took 480 and 530 s.

**Cause.** Both need an exclusion to meet a grant in a narrow window. Any change of the registry's writes shifts every schedule, and the first seed that showed the former moved from 136 to 686.

**Fix.** A scripted race shows each mutation to the same oracle, with the same expected message, in every seed. The same script must pass without the mutation. Pinning a seed was the other option, and would last only until the next change.
The random schedules are unchanged, but no test shows any more that they reach these two races.

**Tests.** `test_race_passes_and_catches_its_mutation`.
