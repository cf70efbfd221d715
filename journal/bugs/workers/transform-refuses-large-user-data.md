# `--transform` failed on every attempt for an image with large `user_data`

An independent tester (a model) suspected this from the code. A detector's `user_data` above 64 KiB as CBOR, or with an integer below -2^63,
failed the attempt, although the same command worked without `--transform`.

**Cause.** The transformed image was encoded with the limits that `send_image` applies to its `metadata`. A detector's image has none.

**Fix.** The original `user_data` is copied without validation, so the program gets the same metadata table with and without a transform.

**Test.** `test_transform_keeps_any_user_data_of_a_detector`.
