# `connect` waited for a name server beyond its timeout

**Found by** a developer (a model), as a lead. With a name server that does not answer, `connect(timeout=0.1)` blocked for the whole lookup.

**Cause.** The fix for [a slow name server](slow-name-server.md) made each new client wait for the first lookup without a limit.

**Fix.** The timeout of `connect` covers that wait, and its error names the hosts. The whole seconds of the wait are subtracted from the first
call's timeout. A `Client` that is constructed directly, as by `status`, has no timeout and still waits for the system's resolver.

**Test.** `test_timeout_of_connect_ends_the_wait_for_the_first_lookup`.
