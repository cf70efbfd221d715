"""The object in which a gateway leaves the finish of a series on the receivers, for a registry that may be down."""

from wedgeline.client.client import Client
from wedgeline.formats.series_finish import SeriesFinish, encode_finish
from wedgeline.protocol import control


class FinishObject:
    """The registry looks for `object_id` in the collection of the run `info`."""

    def __init__(self, client: Client, info: control.RunInfo, object_id: int) -> None:
        self._records, self._info, self._object_id = client.records, info, object_id
        self._payload = b""
        self.is_stored = False

    @property
    def was_sent(self) -> bool:
        """Whether a receiver may have the finish, which it can also after a timeout."""
        return bool(self._payload)

    def store_finish(self, finish: SeriesFinish, timeout: float) -> None:
        """Sync `finish` on two receivers. A repeat sends the first finish, because an address has one content."""
        if not self.is_stored:
            payload = self._payload = self._payload or encode_finish(finish)
            self._records.write_object(self._info.run_id, self._object_id, payload, self._info.primaries, timeout)
            self.is_stored = True
