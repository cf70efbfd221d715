# slsReceiver's padded pieces were taken for the detector's data

**Found by** an independent tester (a model), also with the real slsReceiver 10.0.1.

**Symptom.** With the default `rx_discardpolicy nodiscard`, a port that has lost every packet of a frame still sends an image. Two of them masked that module in 92 of 200 frames. On port 0, one set `event_code` to 0,
so a light frame counted as dark. One also made `calibrate` refuse the darks, failed a raw wedge for ever, and created an `-unconverted` run.

**Cause.** The header of such an image has `packetNumber` 0, and zeros for every field that the detector supplies. The gateway took those zeros for a timestamp, a storage cell and a module id. The simulator omitted such images, so no test had met one.

**Fix.** A padded image has a number and says nothing else, so the reader makes no piece of it. The simulator now sends them, between a port's first and last received frames, as `Listener::HandleFuturePacket` does. It costs nothing.

**Test.** `test_padded_pieces_cost_only_their_rows`.
