# One mutation of the simulation was caught only by seed 845

**Found by** a developer (a model). After the membership got its mirror, schedules changed, and `test_mutation_is_caught[delete_before_adoption]` ran into its timeout of 600 s.

**Cause.** Random seeds seldom delete an archived run at the moment at which a crashed sender's frame awaits adoption.

**Fix.** A script forces that race. Each of its eight seeds catches the mutation with the same oracle, in 2 s in place of 122.

**Tests.** `test_deletion_before_adoption_is_caught`.
