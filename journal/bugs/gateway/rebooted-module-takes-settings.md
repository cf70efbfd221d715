# A rebooted module's run took a scan point's settings

**Found by** an independent tester (a model). `wait` gave 200 for a run with one of three modules, and the other two silently got the gateway's options.

**Cause.** A module with its own numbering gives each acquisition two series, and only the first got the settings.

**Fix.** A series whose ports are outnumbered by those of another that begins at the same time gets no settings. Otherwise, a series that has none of the ports of the previous open one shares its settings, so both have the right labels, and `wait` fails for the numbered name. If the next settings are held by then, they are discarded.

**Tests.** `test_series_of_modules_that_count_differently_share_the_settings_of_their_acquisition` in `tests/unit/gateway/test_hand_over.py`.
