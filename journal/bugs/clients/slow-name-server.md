# A slow name server stopped every connection, and crashed programs at exit

**Found by** an independent tester (a model). With the first of two name servers silent, each lookup took 5 s.

**Cause.** Each probe of a coordinator resolved the name again inside its 2 s timeout. A lookup that was still pending in libuv's thread
pool entered the interpreter after its finalization.

**Fix.** `transport/resolver.py` runs one lookup for each host on a daemon thread, which outlasts the probe. If a later lookup takes over
0.2 s or fails, the last answer is used. The handshake names the node, so an outdated address cannot reach a wrong one.
That left `wedgeline status` failing, because one lookup took all of its 5 s. A new client now waits for the first lookup before any timeout starts.

**Cost.** One short-lived thread for each connection to a host name, and none for an address.

**Tests.** `tests/faults/test_name_resolution.py`.
