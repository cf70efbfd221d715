# One corrupted packet failed a commit or `create_run`

**Found by** an independent tester (a model). The call raised `InvalidRequestError`, which says that a repeat is useless.

**Cause.** A receiver reported a wrong checksum with that type, and an upload treats it as permanent. Only the sender of frames repeated the transfer.

**Fix.** The receiver reports a `ChecksumError`. An upload then uses another receiver or repeats the transfer, and raises it only after six, as a sender does.

**Tests.** `test_upload_is_repeated_after_damage_in_transit`.
