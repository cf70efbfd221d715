# The gateway hid failed connections, and did not parse an image's JSON text

**Found by** an independent tester (a model).

**Symptom.** With a wrong port, the log had only `started`. JSON text in an image's `user_data` became one text dataset, although
the start message's gave keys.

**Cause.** The source suppressed each `OSError` of a connection attempt. Only the start message's text was parsed.

**Fix.** `connect_failed` is logged with its cause, once for each outage. An image's text is parsed too.

**Cost.** A program that called `json.loads` on `frame.metadata` must drop that call.

**Tests.**

- `tests/unit/gateway/test_source.py::test_refused_connection_is_logged_with_its_cause_once_for_each_outage`
- `tests/unit/gateway/test_user_data.py::test_json_text_of_an_image_gives_keys`
