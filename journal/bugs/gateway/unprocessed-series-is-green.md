# A series without its start message was green

**Found by** an independent tester (a model). A broken connection lost a start message. The run had no processor, as documented, but was `ok` and "Complete", like a dark run.

**Cause.** Only the gateway's log and `wait` had that fact. The same held for `NAME-refused` and `NAME-unconverted`.

**Fix.** Status has `unprocessed_reason` for all three, and warns until another run has the frames. A gateway without `--processor` gets the warning too, because its run does not record that option.

**Tests.** `test_status_warns_of_images_without_a_processor_until_they_are_reprocessed`.
