"""Synchronizes the client hosts of a benchmark through the metadata of empty runs, so that they need no other link."""

import time

import wedgeline


def wait_for_run(client, name, poll_seconds=0.2):
    while True:
        try:
            return client.get_run(name)
        except wedgeline.RunNotFoundError:
            time.sleep(poll_seconds)


class HostGroup:
    """The hosts of one partitioned benchmark. Each of them must make the same calls, with a new `step` each time."""

    def __init__(self, client, partition):
        self._client, self._partition = client, partition

    def exchange_values(self, step, **values):
        """Wait until every host has made this call. Return, for each keyword, the list of all hosts' values."""
        self._client.create_run(f"{step}.{self._partition.index}", "none", metadata=values)
        reports = [wait_for_run(self._client, f"{step}.{index}").metadata for index in range(self._partition.count)]
        return {key: [report[key] for report in reports] for key in values}

    def agree_on_start_time(self, step, lead_seconds=1.5):
        """Return a Unix time that is `lead_seconds` after the last host has made this call."""
        return max(self.exchange_values(f"{step}.start", time=time.time())["time"]) + lead_seconds
