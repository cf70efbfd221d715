# A comment at the end of a row was stored as part of a text

**Found by** an independent tester (a model). `1,dark # shutter was late` gave frame 1 a group of its own, for good.

**Cause.** Only a comment on a line of its own was recognized, although the manual promised more.

**Fix.** A comment in a further cell, or after a number or a boolean in the last one, is dropped. A text or a key with `# ` is refused, because `crystal # 3` can be a name and cutting it would be as wrong as keeping a comment. `--text KEY` keeps it whole.

**Tests.** The same two as for [the repeated header](csv-row-equal-to-header.md), and `test_texts_that_equal_a_key_or_have_a_number_sign_are_stored_whole`.
