# `send_image` swallowed a tenth of the interrupts

**Found by** an independent tester (a model). The program kept sending after Ctrl-C, with "Exception ignored in: CBORTag".

**Cause.** cbor2 6.4 discards an exception that a signal handler raises while it encodes a tag: 151 of 300 in a loop. It lost none of 300 with maps, lists and scalars, or while decoding.

**Fix.** The tagged part of the header is the same for every image, so it is encoded once. That was not enough: the test failed with the lowest allowed cbor2. Versions 6.1.0 to 6.3.0 also lose about 110 of 300 in a list, so 6.4 is now required.

**Tests.** `test_header_of_an_image_swallows_no_interrupt`.
