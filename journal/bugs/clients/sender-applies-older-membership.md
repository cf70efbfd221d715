# A sender that opened during a change of the membership could abort

**Found by** an independent tester (a model), by reading. A unit test confirmed that the older version is applied.

**Cause.** The senders' loop applied any membership whose version differed from its own. A sender that brought an older one then got the events of a receiver that it did not know, which raises `KeyError`.

**Fix.** The loop applies only later versions. A client belongs to one registry, whose versions only rise.

**Test.** `test_new_sender_gets_the_membership_of_the_streams_and_not_its_own_older_one`.
