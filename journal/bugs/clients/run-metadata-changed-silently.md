# `create_run` changed metadata that is not JSON data

**Found by** an independent tester (a model). Infinity and NaN became `None`, bytes became Base64, and of the keys `1` and `"1"` one was dropped.

**Cause.** msgspec converts these values instead of refusing them.

**Fix.** They raise `InvalidRequestError`. The gateway converts a detector's `user_data` itself, as documented, so it is not affected.

**Cost.** A program that passed such values must convert them.

**Follow-up.** A second tester found that the first version refused `msgspec.Raw`, and the key `1` as an override of an inherited `"1"`.
`reprocess` and stages now convert the keys before they merge them.

**Tests.** `tests/unit/test_run_metadata.py`.
