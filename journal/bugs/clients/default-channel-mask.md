# The default channel got another channel's mask

**Found by** an independent tester (a model). With sorted CBOR maps, `find_valid_pixels(frame.to_array())` left masked pixels valid.

**Cause.** `to_array` took the first channel of the image message, and the mask the first of the start message.

**Fix.** A wedge and the dashboard take the default channel from an image message.

**Cost.** With several channels and no `channel` argument, a wedge reads its first frame once more.

**Tests.** `tests/unit/formats/test_default_channel.py`.
