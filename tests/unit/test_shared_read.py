"""The read that the wedges of one job share."""

from unittest import mock

from wedgeline import UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.placement import Membership
from wedgeline.protocol.records import pack_rows, unpack_rows
from wedgeline.worker.messages import Job
from wedgeline.worker.shared_read import MAX_SHARED_READ_BYTES, SharedRead

RUN = control.RunInfo(1, 1, "run", "processor", 2, [], b"{}", {})


def read_wedges(wedge_count, frame_size=10, lost_frame=None, prefetch_bytes=1 << 30):
    """Return the frame numbers that the shared read supplies for each wedge, and the number of its reads."""

    def iter_records(collection_id, origin, table, *options):
        for number, _, _ in unpack_rows(table):
            if number == lost_frame:
                raise UnavailableError("the frame is lost")
            yield number, b""

    tables = [pack_rows([(2 * index, frame_size, 0), (2 * index + 1, frame_size, 0)]) for index in range(wedge_count)]
    grants = [control.Grant(1, index, index + 1, 0, table) for index, table in enumerate(tables)]
    records = mock.Mock(**{"iter_records.side_effect": iter_records})
    shared_read = SharedRead(records, prefetch_bytes)
    jobs = [Job(RUN, grant, Membership(1, []), "", tuple(grants[index + 1 :])) for index, grant in enumerate(grants)]
    wedges = [frames and [frame.number for frame in frames] for frames in map(shared_read.get_frames, jobs)]
    return wedges, records.iter_records.call_count


def test_small_wedges_share_one_read():
    assert read_wedges(3) == ([[0, 1], [2, 3], [4, 5]], 1)


def test_shared_read_stays_within_its_size_and_the_prefetch_limit():
    assert read_wedges(3, frame_size=MAX_SHARED_READ_BYTES // 2) == ([None] * 3, 0)
    assert read_wedges(4, prefetch_bytes=40) == ([[0, 1], [2, 3], [4, 5], [6, 7]], 2)


def test_wedge_with_a_lost_frame_is_left_to_its_own_read():
    assert read_wedges(4, lost_frame=3)[0] == [[0, 1], None, None, None]
