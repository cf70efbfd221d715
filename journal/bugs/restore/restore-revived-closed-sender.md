# A restore revived a closed sender, which blocked the finish

Found by an independent tester (a model), with a dump from the middle of a series and a gateway that stayed up. The restore forgot that
the sender had closed. Its client was connected, so the registry took the sender for paused, and awaited it without limit.

A paused process sends nothing, and a running sender calls at least every few seconds. The registry now stops awaiting a silent sender
from before a recovery once its client has called or pinged in five distinct seconds, with no request for a session pending.
The sender then counts as dead, so a return with higher frames makes the frame count uncertain. A paused client is still awaited.

The cost is a wait of about 25 seconds after the restore. Repeating each close after a restore would need clients to keep them for ever.

Test: `test_finish_awaits_a_restored_sender_only_while_its_client_is_paused`.
