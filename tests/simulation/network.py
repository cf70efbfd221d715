"""Connections behave as TCP does: ordered, delayed, held by a partition, and truncated by a reset.

Single exchanges (objects, reads, repair, the store) are independent messages, which are lost or reordered.
"""

from collections import Counter, deque

CLOSE = object()


class Endpoint:
    def __init__(self, network, process, peer_name, on_message=None, on_close=None):
        self.network, self.process, self.peer = network, process, None
        self.on_message, self.on_close = on_message, on_close
        self.is_open = True
        self._inbound_link = peer_name, process.name
        self._delivery_time = 0.0
        self._held_messages = deque()
        process.endpoints[self] = None

    def send_message(self, message, delay=0.0):
        if self.is_open and (peer := self.peer):
            scheduler = self.network.scheduler
            self._delivery_time = max(self._delivery_time, scheduler.now + delay + self.network.draw_latency())
            scheduler.schedule_call(self._delivery_time, peer.process, peer.receive_message, message)

    def close(self, delay=0.0):
        self.send_message(CLOSE, delay)
        self.is_open = False
        self.process.endpoints.pop(self, None)

    def receive_message(self, message):
        if self._held_messages or self.network.blocked_links.get(self._inbound_link):
            self._held_messages.append(message)
            self.network.holding_endpoints[self] = None
        else:
            self.deliver_message(message)

    def release_messages(self):
        while self._held_messages and not self.network.blocked_links.get(self._inbound_link):
            self.deliver_message(self._held_messages.popleft())
        if not self._held_messages:
            self.network.holding_endpoints.pop(self, None)

    def deliver_message(self, message):
        if not self.is_open:
            return
        if message is CLOSE:
            self.is_open = False
            del self.process.endpoints[self]
            self.on_close(self)
        else:
            self.on_message(self, message)


class Network:
    def __init__(self, scheduler):
        self.scheduler = scheduler
        self.blocked_links = Counter()  # By (source name, target name): the number of partitions that block it.
        self.holding_endpoints = {}
        self._latency = scheduler.random.choice([0.001, 0.004, 0.02])
        self._delay_probability = scheduler.random.choice([0, 0.003, 0.02])
        self._loss_probability = scheduler.random.choice([0, 0.003, 0.02])

    def draw_latency(self):
        scheduler = self.scheduler
        sample = scheduler.random.random()
        if sample < self._delay_probability and scheduler.is_faulty:
            scheduler.coverage["fault: message delayed"] += 1
            return scheduler.random.expovariate(2.5)
        return self._latency * (0.2 + sample)

    def open_connection(self, process, target_name, on_message, on_close):
        endpoint, target = Endpoint(self, process, target_name, on_message, on_close), self.find_process(target_name)
        if target is None:
            process.call_later(self.draw_latency(), endpoint.receive_message, CLOSE)
        else:
            endpoint.peer = Endpoint(self, target, process.name, target.receive_message, target.close_connection)
            endpoint.peer.peer = endpoint
        return endpoint

    def reset_connection(self, endpoint):
        """Each side notices at its own time, and drops whatever has not arrived by then."""
        for side in (endpoint, endpoint.peer):
            if side:
                delay = self.scheduler.random.choice([0, 0, 0.05, 1.0])
                side.process.call_later(delay, side.deliver_message, CLOSE)

    def find_process(self, name):
        process = self.scheduler.processes.get(name)
        return process if process and process.is_alive else None

    def send_datagram(self, source, target, function, *arguments):
        if self.blocked_links.get((source.name, target.name)):
            return
        if self.scheduler.draw_fault(self._loss_probability):
            self.scheduler.coverage["fault: message dropped"] += 1
        else:
            target.call_later(self.draw_latency(), function, *arguments)

    def start_exchange(self, process, target_name, method_name, *arguments, timeout):
        """Call a method of the target with (send_reply, *arguments). Return a future of the reply, or of None."""
        target = self.find_process(target_name)
        if target is None:
            return process.create_future(self.draw_latency())
        future = process.create_future(timeout)

        def send_reply(reply):
            self.send_datagram(target, process, future.resolve, reply)

        self.send_datagram(process, target, getattr(target, method_name), send_reply, *arguments)
        return future

    def block_links(self, links):
        self.blocked_links.update(links)

    def unblock_links(self, links):
        self.blocked_links.subtract(links)
        for endpoint in self.holding_endpoints:
            endpoint.process.call_later(self.draw_latency(), endpoint.release_messages)
