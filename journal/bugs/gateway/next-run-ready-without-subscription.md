# `PUT /next-run` reported a JUNGFRAU's gateway as ready before it had subscribed

**Found by** an independent tester (a model), with a scan that repeated its `PUT` through a restart of the gateway. The acquisition was lost, and the next one
was stored under its name and labels, as a complete run.

**Cause.** The control port answers seconds before the readers subscribe, and a PUB socket drops what it sends without a subscriber. That broke "success needs positive evidence".

**Fix.** The `PUT` gives 503 until each known port is subscribed. The same loss can follow an accepted `PUT`, as when the only reader is killed. So the settings are discarded
once no port is subscribed. One subscribed port is enough to keep them, because it shows the acquisition.

To discard them at the disconnection itself would have been wrong. An acquisition can wait in the matcher for seconds, and the sender may exit meanwhile. So the time of its first message decides.

Stream V2 is unchanged, because a PUSH socket waits for its peer, and the manual's example starts the simulator after the `PUT`.
A JUNGFRAU's leader has no record of hosts that have yet to join. Their rows are masked and reported, and the settings still reach the right run.

**Tests.** `tests/integration/test_next_run.py::test_jungfrau_gateway_holds_settings_only_while_it_is_subscribed`, and the two tests of a disconnection in `tests/unit/gateway/test_hand_over.py`.
