"""A receiver that writes through the page cache and serves reads with sendfile. See journal/decisions/read-path.md.

It does not verify what it serves, so a corrupt copy is noticed only by the reader and by the scrub.
"""

import os
import sys

import cyclopts

from wedgeline.cli.receiver import run_receiver
from wedgeline.protocol import data
from wedgeline.receiver import cache, reads
from wedgeline.storage import files
from wedgeline.storage.index import pack_table

COMMAND = [sys.executable, "-m", "experiments.page_cache_receiver"]


def serve_records(context, connection, request, rows, operation=None, **_):
    locations = context.store.locate(request.collection_id, request.origin, rows)
    connection.send_message(data.Records(pack_table(locations)))
    for _, size, _, segment_id, offset in locations.tolist():
        with files.open_descriptor(context.store._catalog.get_segment(segment_id).path, os.O_RDONLY) as source:
            end = offset + size
            while offset < end:
                offset += os.sendfile(connection.socket.fileno(), source, offset, end - offset)
    return True


if __name__ == "__main__":
    os.O_DIRECT = 0
    reads.serve_records = serve_records
    cache.RecentEntries.add_entry = lambda *_: None
    cyclopts.run(run_receiver)
