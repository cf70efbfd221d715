# Status advised finishing a reprocessed run

Found by an independent tester (a model). When the sender of an open, reprocessed run had stopped, status advised `run finish` with
the reprocessed run's name, which is refused. The rule knew only the parent of a stage.

`RunStatus.owner` now names the oldest run over the same frames, which is the one that a finish accepts, and the remedy uses it.
The cost is that optional field.

Test: `test_remedy_of_a_reprocessed_run_finishes_its_original`.
