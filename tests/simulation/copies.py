"""Checks acknowledgments and drops against the copies that the disks hold at that moment.

A *content* is a frame's row in any session of its frame set, or one object. A copy that a fault has destroyed still
counts in a check if the product could not have known: it was destroyed after the write or the verification that the
product relies on. A drop relies on verified copies. If a drain moves one of those while the drop is pending, the drop
relies on the repair copy that replaces it.
"""

from collections import defaultdict


def identify_content(series, row):
    return series.collection_id, None if series.holds_frames else series.origin, row


class CopyLedger:
    def __init__(self, scheduler, history):
        self._scheduler, self._history = scheduler, history
        self.hosts = {}
        self.double_losses = {}  # An ordered set of the contents that may have no copy left.
        self.last_acknowledged = None  # The content of a frame.
        self._first_sync_times = {}  # By address.
        self._series = defaultdict(dict)  # Ordered sets, by collection id.
        self._verified_names = defaultdict(set)  # Of hosts, by content.
        self._repaired_names = defaultdict(set)  # By content: hosts that got it during a verified copy's drain.
        self._losses = defaultdict(list)  # (time, failure domain, whether the copy was verified), by content.

    def record_sync(self, address):
        self._first_sync_times.setdefault(address, self._scheduler.now)
        self._series[address[0].collection_id][address[0]] = None

    def record_verification(self, host, addresses):
        for address in addresses:
            self._verified_names[self.get_content(host, address)].add(host.info.name)

    def record_repair(self, host, series, rows):
        for content in (identify_content(series, row) for row in rows):
            if self._has_verified_copy_in_drain(content):
                self._repaired_names[content].add(host.info.name)

    def _has_verified_copy_in_drain(self, content):
        """A cancelled drain leaves its copy in place, so nothing replaces that copy."""
        hosts = (self.hosts[name] for name in self._verified_names[content])
        return any(host.is_drain_requested and not host.is_drain_cancelled for host in hosts)

    def _counts_as_verified(self, host, content):
        """Whether `host` has verified its copy of `content`, or that copy may replace a verified one in a drain."""
        return host.info.name in self._verified_names[content] or (
            host.info.name in self._repaired_names[content] and self._has_verified_copy_in_drain(content)
        )

    def record_loss(self, host, addresses):
        for address in addresses:
            content = self.get_content(host, address)
            is_verified = self._counts_as_verified(host, content)
            self._losses[content].append((self._scheduler.now, host.info.failure_domain, is_verified))

    @staticmethod
    def get_content(host, address):
        return identify_content(address[0], host.disk.records[address][0])

    def is_second_verified_loss(self, host, address):
        """A drop may be under way that relies on both of those copies, so any further copy does not count."""
        content = self.get_content(host, address)
        return self._counts_as_verified(host, content) and any(loss[2] for loss in self._losses[content])

    def list_copies(self, content):
        """Return (host, address) for each valid copy."""
        addresses = [(series, content[2][0]) for series in self._series[content[0]]]
        return [
            (host, address)
            for host in self.hosts.values()
            for address in addresses
            if host.disk.has_valid_copy(address) and self.get_content(host, address) == content
        ]

    def list_lost_contents(self, collection_id):
        return [
            content for content in self.double_losses if content[0] == collection_id and not self.list_copies(content)
        ]

    def _find_domains(self, content):
        return {host.info.failure_domain for host, _ in self.list_copies(content)}

    def check_acknowledgment(self, series, row):
        content, sync_time = identify_content(series, row), self._first_sync_times.get((series, row[0]))
        self.last_acknowledged = content if series.holds_frames else self.last_acknowledged
        domains = self._find_domains(content)
        domains |= {domain for time, domain, _ in self._losses[content] if sync_time is not None and time >= sync_time}
        is_kept = len(domains) >= 2 or not self._history.is_needed(content)
        assert is_kept, f"promise 1: {row} of {series} is acknowledged with copies only in {sorted(domains)}"

    def check_drop(self, host, series, row):
        content = identify_content(series, row)
        domains = self._find_domains(content)
        domains |= {domain for _, domain, is_verified in self._losses[content] if is_verified}
        is_kept = (
            len(domains) >= 2 or not self._history.is_needed(content) or self._history.predates_repeat(series, row[0])
        )
        assert is_kept, f"drop: {host.info.name} dropped {row} of {series}, which remains only in {sorted(domains)}"

    def check_retirement(self, host, series, row, retired_names):
        content = identify_content(series, row)
        holders = [holder.info for holder, _ in self.list_copies(content)]
        domains = {info.failure_domain for info in holders if info.name not in retired_names}
        is_kept = len(domains) >= 2 or self._losses[content] or not self._history.is_needed(content)
        assert is_kept, f"promise 1: {host.info.name} is retired, and {row} of {series} is only in {sorted(domains)}"
