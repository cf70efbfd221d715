# A suspended reader missed the end message of slsReceiver 10.1

**Found by** a developer (a model) who ran the real slsReceiver. The source of that version, and then the running program, showed that its end message has the detector's fields in place of zeros.

**Cause.** A suspended reader subscribed only to messages that begin with `"bitmode":0`. An acquisition that was stopped during a suspension so had no end on that port.

**Fix.** The reader also subscribes to the beginning of its latest image's header with `"acqIndex":0`. The real programs of 10.0.1 and 10.1.0 send such a subscriber their end message, and no image.

**Tests.** `test_suspended_reader_gets_only_end_messages_from_a_real_socket[10.1.0]`.
