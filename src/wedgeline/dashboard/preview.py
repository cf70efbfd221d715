"""The latest image and the latest hit of a run, shared by every viewer.

Nothing is read unless a page asks. One refresh runs at a time, at most every `REFRESH_INTERVAL` for each run, and
reads at most two frames, at the lowest priority.
"""

import secrets
import threading
import time
from collections import OrderedDict

import msgspec

from wedgeline.client.client import Client
from wedgeline.client.lease import iter_table_frames
from wedgeline.client.run import Run
from wedgeline.dashboard.thumbnail import create_thumbnail
from wedgeline.errors import ProtocolError, WedgelineError
from wedgeline.formats.nxmx import load_start_message
from wedgeline.formats.stream_v2 import parse_image
from wedgeline.protocol import control
from wedgeline.protocol.data import BULK_READ_PRIORITY
from wedgeline.protocol.records import decode_bitmap, pack_rows, unpack_rows

REFRESH_INTERVAL = 2.0
MAX_RUN_COUNT = 8
MAX_PNG_COUNT = 4  # Each run keeps this many images, so that a page can still request those of the previous refresh.
MAX_SEARCHED_RESULT_COUNT = 2000
SEARCHED_FRAME_COUNTS = (256, 8192, 100_000)  # The last frames of a run can be in flight, or gaps.


class PreviewImage(msgspec.Struct, frozen=True):
    caption: str
    frame_number: int | None = None
    # `get_png` takes this id. It is None if there is no image, and `caption` then says why.
    image_id: str | None = None


class Preview(msgspec.Struct, frozen=True):
    latest: PreviewImage = PreviewImage("Loading")
    hit: PreviewImage = PreviewImage("Loading")


def is_image(payload: bytes) -> bool:
    try:
        parse_image(payload)
    except ProtocolError:
        return False
    return True


class _RunPreview:
    def __init__(self, client: Client, run: Run, timeout: float) -> None:
        self._client = client
        self.run = run
        self._timeout = timeout
        self.preview = Preview()
        self.pngs: OrderedDict[str, bytes] = OrderedDict()
        self.next_refresh_time = 0.0
        self._result_cursor = 0
        self._hit_number: int | None = None

    def refresh_images(self) -> None:
        status = self.run.get_status(0, self._timeout)
        cursor = max(self._result_cursor, status.completed_wedge_count - MAX_SEARCHED_RESULT_COUNT)
        for result in self.run.list_accepted_results(self._timeout, cursor):
            self._result_cursor = result.cursor
            if result.hit_frames is not None and (hit_frames := decode_bitmap(result.hit_frames)):
                self._hit_number = max(hit_frames.max(), self._hit_number or 0)
        latest, hit = PreviewImage("No frame is saved yet"), PreviewImage("No recent result marks a hit frame")
        frame_extent = status.saved_frame_count + status.missing_frame_count
        for frame_count in SEARCHED_FRAME_COUNTS if status.saved_frame_count else ():
            if image := self._render_last_frame(range(frame_extent)[-frame_count:], self.preview.latest):
                latest = image
                break
            latest = PreviewImage(f"The last {frame_count:,} frames are missing")
        if self._hit_number is not None:
            hit = self._render_last_frame(range(self._hit_number, self._hit_number + 1), self.preview.hit) or hit
        self.preview = Preview(latest, hit)
        while len(self.pngs) > MAX_PNG_COUNT:
            self.pngs.popitem(last=False)

    def _render_last_frame(self, numbers: range, previous: PreviewImage) -> PreviewImage | None:
        """Return None if none of `numbers` is saved."""
        info = self.run.info
        request = control.GetFrameTable(info.run_id, numbers.start, len(numbers), awaits_reports=False)
        page = self._client.registry.call(request, control.FrameTable, self._timeout)
        rows = unpack_rows(page.table)[-1:]
        if not rows:
            return None
        number = rows[0][0]
        if number == previous.frame_number:
            if previous.image_id is not None:
                self.pngs.move_to_end(previous.image_id)
            return previous
        try:
            page = msgspec.structs.replace(page, table=pack_rows(rows))
            (frame,) = iter_table_frames(self._client.records, self.run.info, page, BULK_READ_PRIORITY, self._timeout)
            if not is_image(frame.payload):
                return PreviewImage(f"Frame {number:,} cannot be shown: it is not an image", number)
            channel = parse_image(frame.payload).default_channel
            thumbnail = create_thumbnail(frame.to_array(), load_start_message(self.run.attachments), channel)
        except ProtocolError as error:
            return PreviewImage(f"Frame {number:,} cannot be shown: {error}", number)
        except WedgelineError as error:
            # This image has no frame number, so the frame is tried again.
            return PreviewImage(f"Frame {number:,} is unavailable: {error}")
        self.pngs[image_id := secrets.token_hex(8)] = thumbnail.png
        caption = f"Frame {number:,}, values {thumbnail.black_value:,.5g} to {thumbnail.white_value:,.5g}"
        return PreviewImage(caption, number, image_id)


class PreviewService:
    """Thread-safe."""

    def __init__(self, client: Client, timeout: float) -> None:
        self._client = client
        self._timeout = timeout
        self._refresh_lock = threading.Lock()
        self._runs: OrderedDict[str, _RunPreview] = OrderedDict()

    def get_preview(self, run_name: str) -> Preview:
        """Refresh the preview if it is due, unless another refresh is in progress."""
        state = self._runs.get(run_name)
        if (state is None or time.monotonic() >= state.next_refresh_time) and self._refresh_lock.acquire(False):
            try:
                state = self._refresh_run(run_name)
            finally:
                self._refresh_lock.release()
        return Preview() if state is None else state.preview

    def get_png(self, run_name: str, image_id: str) -> bytes | None:
        state = self._runs.get(run_name)
        return None if state is None else state.pngs.get(image_id)

    def _refresh_run(self, run_name: str) -> _RunPreview:
        run, state = self._client.get_run(run_name, self._timeout), self._runs.get(run_name)
        if state is None or state.run.info.run_id != run.info.run_id:
            state = self._runs[run_name] = _RunPreview(self._client, run, self._timeout)
        self._runs.move_to_end(run_name)
        if len(self._runs) > MAX_RUN_COUNT:
            self._runs.popitem(last=False)
        try:
            state.refresh_images()
        finally:
            state.next_refresh_time = time.monotonic() + REFRESH_INTERVAL
        return state
