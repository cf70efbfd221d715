"""A reader process: it reads one connection to the detector, and holds each large image until the leader releases it.

It lives no longer than its link, its parent, or any of its threads. The leader lists the images that it held as gaps.
"""

import queue
import socket
import threading
import time

from wedgeline.config import Credential
from wedgeline.formats.stream_v2 import EndMessage
from wedgeline.gateway import link
from wedgeline.gateway.buffer import ImagePayload
from wedgeline.gateway.child import STATUS_INTERVAL, follow_leader, run_child
from wedgeline.gateway.holder import ImageHolder
from wedgeline.gateway.messages import Event, ImagesReceived
from wedgeline.gateway.probe_reporter import ProbeReporter
from wedgeline.gateway.series import SeriesStart
from wedgeline.gateway.source import create_source, drain_sources
from wedgeline.sender.pool import FramePool


class Reader:
    def __init__(self, endpoint: str, credential: Credential, link_socket: socket.socket) -> None:
        self._leader = leader = link.Link(link_socket, link.DECODER)
        self._source = create_source(endpoint, FramePool(), self._offer_events)
        self._holder = ImageHolder(credential, leader.send_message)
        # The queue holds the latest answer until the next offer.
        self._answers: queue.SimpleQueue[bool] = queue.SimpleQueue()
        self._is_stopping = False
        self._probe = ProbeReporter(self._source, leader.send_message)

    def stop(self, *_: object) -> None:
        self._is_stopping = True

    def serve(self) -> None:
        """Return after `stop`, when the leader has released every image."""
        messages = self._leader.iter_messages()
        follow_leader(messages, self._handle_message, lambda: self._is_stopping and not self._holder.image_count)
        self._leader.send_message(link.Join(self._source.endpoint))
        while not self._is_stopping and self._answers.empty():  # The detector would deal images to any connection.
            time.sleep(STATUS_INTERVAL / 10)
        if not self._is_stopping:
            self._source.start()
        while not self._is_stopping:
            self._report_status(is_drained=False)
        (drain_thread := threading.Thread(target=drain_sources, args=([self._source],), daemon=True)).start()
        while drain_thread.is_alive():
            self._report_status(is_drained=False)
        self._report_status(is_drained=True)
        while self._holder.image_count or self._answers.empty():
            self._report_status(is_drained=True)

    def _report_status(self, is_drained: bool) -> None:
        self._source.check_link()
        source, can_send = self._source, self._holder.can_send
        self._leader.send_message(link.ReaderStatus(source.is_reachable, can_send, is_drained))
        self._probe.report_status()
        time.sleep(STATUS_INTERVAL)

    def _handle_message(self, message: link.ReaderMessage | link.LeaderMessage) -> None:
        match message:
            case link.OfferAnswered(is_accepted):
                self._answers.put(is_accepted)
            case link.SendImages() | link.ReleaseImages() | link.SetMembership():
                self._holder.handle_message(message)
            case link.ProbeQueue(number):
                self._probe.number = number
            case link.StopReading():
                self.stop()

    def _offer_events(self, events: list[Event], may_wait: bool) -> bool:
        offer = link.Offer(list(map(self._convert_event, events)), may_wait)
        self._answers.get()
        self._leader.send_message(offer)
        if not may_wait:
            return True
        self._answers.put(is_accepted := self._answers.get())
        return is_accepted

    def _convert_event(self, event: Event) -> link.OfferedEvent:
        match event:
            case ImagesReceived(key, batch, series_date):
                return link.Images(key, batch.numbers, list(map(self._hold_image, batch.payloads)), series_date)
            case SeriesStart(_, payload):
                return bytes(payload)
            case EndMessage(key):
                return link.End(key)
        return event

    def _hold_image(self, payload: ImagePayload) -> bytes | link.ImageReference:
        """A small image costs the leader less as bytes in a batch than as a batch of its own."""
        if isinstance(payload, bytes):
            return payload
        assert isinstance(payload, memoryview)
        return self._holder.hold_image(payload)


if __name__ == "__main__":
    run_child(Reader)
