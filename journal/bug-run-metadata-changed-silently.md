# `create_run` changed metadata that is not JSON data

**Found by** an independent tester (a model). Infinity and NaN became `None`, bytes became Base64, and of the keys `1` and `"1"` one was dropped.

**Cause.** msgspec converts these values instead of refusing them.

**Fix.** They raise `InvalidRequestError`. The gateway converts a detector's `user_data` itself, as documented, so it is not affected.

**Cost.** A program that passed such values must convert them.

**Test.** `test_metadata_that_json_would_change_is_refused`.
