"""Virtual time, processes and their tasks. All randomness comes from one seeded generator.

A task is a generator. It yields a number of seconds to sleep, or a `Future` to wait for.
"""

import heapq
import itertools
import random
from collections import Counter


class Scheduler:
    def __init__(self, seed, write_trace=None):
        self.random = random.Random(seed)
        self.now = 0.0
        self.identifiers = itertools.count(1)
        self.processes = {}  # The latest incarnation, by name.
        self.coverage = Counter()
        self.write_trace = write_trace
        self.on_event = None
        self.is_faulty = True  # While set, messages, disks and the store also fail at random.
        self.is_stopped = False
        self._queue = []

    def schedule_call(self, time, process, function, *arguments):
        heapq.heappush(self._queue, (time, next(self.identifiers), process, function, arguments))

    def run_steps(self):
        queue = self._queue
        step_count = 0
        while not self.is_stopped:
            self.now, _, process, function, arguments = heapq.heappop(queue)
            step_count += 1
            if process.is_paused:
                process.deferred_calls.append((function, arguments))
            elif process.is_alive:
                function(*arguments)
        self.coverage["total: steps"] += step_count
        self.coverage["total: virtual seconds"] += round(self.now)

    def draw_chance(self, probability):
        return self.random.random() < probability

    def draw_fault(self, probability):
        return self.is_faulty and self.random.random() < probability


class Future:
    """The first value wins. A timeout resolves it with None."""

    __slots__ = ("is_done", "value", "waiter")

    def __init__(self):
        self.is_done, self.value, self.waiter = False, None, None

    def resolve(self, value=None):
        if not self.is_done:
            self.is_done, self.value = True, value
            if self.waiter:
                process, task = self.waiter
                process.resume_task(task, value)


class Process:
    """One incarnation of a node. A restart creates a new instance, so a crash discards all volatile state."""

    def __init__(self, world, name):
        self.world, self.name = world, name
        self.scheduler, self.random, self.history = world.scheduler, world.scheduler.random, world.history
        self.is_alive, self.is_paused = True, False
        self.deferred_calls = []
        self.endpoints = {}  # An ordered set.
        self.scheduler.processes[name] = self

    def call_later(self, delay, function, *arguments):
        self.scheduler.schedule_call(self.scheduler.now + delay, self, function, *arguments)

    def create_future(self, timeout):
        future = Future()
        self.call_later(timeout, future.resolve)
        return future

    def start_task(self, task):
        self.call_later(0, self.resume_task, task, None)

    def resume_task(self, task, value):
        try:
            awaited = task.send(value)
            while type(awaited) is Future and awaited.is_done:
                awaited = task.send(awaited.value)
        except StopIteration:
            return
        if type(awaited) is Future:
            awaited.waiter = self, task
        else:
            self.call_later(awaited, self.resume_task, task, None)

    def resume(self):
        self.is_paused = False
        calls, self.deferred_calls = self.deferred_calls, []
        for function, arguments in calls:
            if self.is_alive:
                function(*arguments)

    def crash(self, reset_delay=0.0):
        """Peers see each connection close after `reset_delay`: at once for a kill, much later for a power loss."""
        self.is_alive = self.is_paused = False
        for endpoint in list(self.endpoints):
            endpoint.close(reset_delay)

    def record_event(self, event, detail=""):
        """Count `event` for coverage, trace it, and let it trigger a fault."""
        scheduler = self.scheduler
        scheduler.coverage[event] += 1
        if scheduler.write_trace:
            scheduler.write_trace(scheduler.now, self.name, event, detail)
        if scheduler.on_event:
            scheduler.on_event(self, event)

    def trace_message(self, label, message):
        if self.scheduler.write_trace:
            self.scheduler.write_trace(self.scheduler.now, self.name, f"  {label}", message)
