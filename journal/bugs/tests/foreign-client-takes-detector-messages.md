# Any TCP client could take half of a test detector's messages

**Found by** CI, on a machine that ran other clusters at a load of 230. `test_restart_finishes_a_run_whose_series_ended_meanwhile` waited in vain for ten frames.
The gateway had connected once, and logged `missing_start`, so something else had received the first message.

**Cause.** The tests' detector is a libzmq PUSH socket. libzmq takes a client whose first byte is not 0xFF for a ZMTP 1.0 peer, and gives it every second message. Ports are handed out in a cycle, so a client of a long-lived cluster
can still dial the port of a node that has stopped. In a trial, a plain socket that sent two bytes took 5 of 10 messages. That such a client existed in the failed run is inferred: no log of it remained.

**Fix.** The detector sets a ZAP domain, with which libzmq refuses unversioned peers. The same trial then delivered 10 of 10. The gateway is unchanged.
