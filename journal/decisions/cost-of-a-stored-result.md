# The cost of a result that is stored on the receivers

## The problem

A result that is too large to travel inside its commit takes three durable steps in series: a permit, two synced copies, and the commit.
The copies alone cost a 2 kB result 0.9 ms of the worker's CPU and 2.5 ms of the receivers'. The bytes are a negligible part of that. It was
interpreter time, on threads that had just been woken: three in the worker, and three in each receiver.

## What changed

| Change | Detail |
|---|---|
| The client sends both copies from the calling thread | It polls non-blocking sockets. Only a new connection is opened on another thread |
| A receiver serves a write of up to 256 KiB on its event loop, if all of it has arrived | Any other write still gets a thread, so the loop never waits for a peer |
| The thread that syncs a write sends its reply | It uses a duplicate of the socket, because the loop may close the original, and its number may be reused |
| Objects of one stripe share a request, an entry and a sync | Each has its own permit, checksum and address |

The table has the CPU time for each object, in µs, of `write_objects` in four processes against six receivers. It is one run of each, back to back, at
a load average of 22 to 31. The first change affects only the worker's column, and the next two only the receivers'.

| Object | Worker, before | Worker, now | Receivers, before | Receivers, now |
|---|---|---|---|---|
| 2 kB | 880 | 310 | 2,500 | 1,500 |
| 2 kB, eight in a request | | 44 | | 210 |
| 200 kB | 1,030 | 410 | 2,950 | 1,910 |
| 1 MB | 1,430 | 900 | 3,630 | 3,380 |

The latency of a 2 kB write fell from 2.1 to 1.4 ms. That of 1 MB did not fall (7.9 and 8.8 ms), because the disk sets it.
`python -m benchmarks.result_cost DIRECTORY` measures whole commits, one at a time. At 2 kB their CPU time fell from 1.9 to 1.3 ms in the worker, and from 3.0
to 2.1 ms in the receivers, and their latency from 11.0 to 9.8 ms (one run each, at load averages of 14 and 29). At 1 MB there was no gain beyond the noise.

What remains in the receivers is spread over the interpreter: 0.4 ms on the loop and 0.35 ms in the store for each request. Two attempts
gained nothing beyond the noise of 5%: uvloop in place of asyncio's loop, and omitting the turn of the loop after each write. So the way to
a cheaper result is to share a request.

## Why the permit stays

Inventories, repair and trimming rely on an address having one content, and a worker credential must not be able to
[break that](../bugs/workers/worker-replaces-results.md). A permit in the grant cannot name the content, which does not exist yet. Suppose that such a permit lets
the holder write to receivers A and B, and that the upload must also succeed while those two hang. Then some other pair C and D accepts the address without
hearing from A or B. The holder can send one content to A and another to C, and no receiver can tell. So each address needs a single party that fixes
its content, and if that party fails, the upload must move to another address. Only the registry can fix a content and survive a failure.

| Option | Verdict |
|---|---|
| A permit for the token alone, in the grant | The holder can replace its accepted result |
| A permit that the coordinator answers before etcd has it | After a takeover, the lease gets a second permit for other bytes |
| An address that is derived from the checksum | A record number has 32 bits, and the inventories need dense numbers |
| The payload travels to the coordinator, which stores it | Every result byte would cross the one process that limits the commit rate |
| A ticket in the grant for a second address, valid once at two named receiver processes; the commit carries their signed receipts; any failure falls back to the permit and the token's address | It is sound, and removes one durable step of three. It was not built: two tickets and two receipts would cost the coordinator about as much as a permit in a shared message (an estimate), and results, orphans and exports would have two addresses for each token |
| **Keep the permit, and let it share a message and an etcd batch with others** | Chosen |
