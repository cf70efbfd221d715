# A read of added metadata failed if the registry learned of a loss only after the listing

**Found by** running the tests while random processes were paused for up to 4 s: `add_frame_metadata` raised "no receiver returned a valid copy of object 2, 5"
after 30 s, although one chunk was in an export and the other was lost for good.

**Cause.** A reader listed the chunks once, and took from that listing which of them are lost. A coordinator knows no loss until it has the receivers' inventories,
as after a takeover, and no loss is final while a receiver counts as down. The reader then asked only the receivers, until its timeout.

**Fix.** After each pass over the receivers that lacks a chunk, the reader lists the chunks again. It goes on with that listing if it has a further loss,
or shows that the losses are final. Frames are read in the same way.

**Test.** `test_values_that_the_receivers_have_lost_come_from_an_export_or_can_be_added_again` reads with both kinds of outdated listing.
