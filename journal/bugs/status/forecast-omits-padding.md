# "Disks full in" was 2 to 3.5 times too long for frames of 1 to 4 kB

**Found by** an independent tester (a model), in a browser.

**Cause.** The forecast divided free disk space by the rate of the payloads. Each entry also has a header, an index row and padding to 4 KiB.

**Fix.** The forecast adds the overhead for each frame that the receivers have measured, and that the reservation of repair already used.
On a local cluster with single frames of 1 kB, it gave 300 kB/s, against a measured 298 kB/s and payloads of 73 kB/s.

**Test.** `test_forecast_counts_the_headers_and_the_padding_of_small_frames`.
