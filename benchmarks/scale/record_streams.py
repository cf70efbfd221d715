"""The reads of `RecordClient` on an event loop, without its threads and its failover.

With `RecordClient`, 10,000 lightweight workers need more cores than the cluster that they are to load.
"""

from collections import defaultdict

from wedgeline.protocol import data
from wedgeline.protocol.codec import encode_message
from wedgeline.protocol.columns import list_sizes, split_payloads
from wedgeline.protocol.messages import unwrap_reply
from wedgeline.protocol.placement import Placement
from wedgeline.protocol.records import pack_rows, unpack_rows
from wedgeline.rpc.framing import open_stream, read_message


async def open_data_stream(receiver, credential, registry_id):
    reader, writer = await open_stream(receiver, credential)
    writer.write(encode_message(data.SelectRegistry(registry_id)))
    unwrap_reply(await read_message(reader.read, data.data_reply_decoder), data.RegistrySelected)
    return reader, writer


class RecordStreams:
    def __init__(self, run, membership, credential):
        self._run = run
        self._credential = credential
        self._registry_id = membership.registry_id
        self._frame_placement = Placement(run.frame_set_id, run.primaries, membership)
        self._idle_streams = defaultdict(list)  # By receiver name.

    async def _send_request(self, receiver, request):
        """Return the reply and its payload."""
        idle_streams = self._idle_streams[receiver.name]
        if not idle_streams:
            idle_streams.append(await open_data_stream(receiver, self._credential, self._registry_id))
        reader, writer = idle_streams.pop()
        writer.write(encode_message(request))
        while isinstance(reply := await read_message(reader.read, data.data_reply_decoder), data.Queued):
            pass
        body = await reader.readexactly(sum(list_sizes(reply.table))) if isinstance(reply, data.Records) else b""
        idle_streams.append((reader, writer))
        return reply, body

    async def read_frames(self, grant):
        """Return the payloads of the wedge, in order."""
        rows, payloads = unpack_rows(grant.table), {}
        while missing_rows := [row for row in rows if row[0] not in payloads]:
            stripe_index = missing_rows[0][0] // grant.stripe_size
            table = pack_rows(row for row in missing_rows if row[0] // grant.stripe_size == stripe_index)
            for receiver in self._frame_placement.get_preference_list(stripe_index):
                request = data.ReadRecords(self._run.frame_set_id, None, table, grant.token)
                reply, body = await self._send_request(receiver, request)
                if reply.table:
                    numbers = (row[0] for row in unpack_rows(reply.table))
                    payloads.update(zip(numbers, split_payloads(reply.table, body), strict=True))
                    break
            else:
                raise AssertionError(f"no receiver holds frame {missing_rows[0][0]}")
        return [payloads[row[0]] for row in rows]
