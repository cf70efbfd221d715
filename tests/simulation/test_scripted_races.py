"""Races that random schedules reach about once in 100,000 seeds.

journal/measurements/rare-seeds.md has the story of each.
"""

from functools import partial

import pytest

from tests.simulation import archive_mutations
from tests.simulation.archive_files import WedgeFile
from tests.simulation.receiver import Receiver
from tests.simulation.scripted_world import Script, ScriptedWorld
from tests.simulation.sender import create_row
from tests.simulation.world import SimulationError
from wedgeline.protocol import control
from wedgeline.protocol.records import pack_rows
from wedgeline.registry.frame_sets.sealing import REPEAT_COPY_TIMEOUT

SEED_COUNT = 8


def has_frames(task):
    return task.records.series.holds_frames


class GapThatOnlyTheStageExcludes(Script):
    """The gap blocks the parent's wedge, so the stage must drain without a result for it."""

    HAS_STAGES = True

    def run_race(self):
        run, stage, *_ = yield from self.user.create_first_runs()
        yield from self.send_frames(run, [0, 2, 3, 4, 5])
        yield from self.user.request_finish(run)
        yield from self.user.exclude_frames(stage, [1])
        while not (status := (yield from self.user.read_status(stage, wait_seconds=2))).is_drained:
            pass
        assert (status.awaiting_parent_wedge_count, status.blocking_frame_count) == (1, 1), f"race: {status}"


class CommitInTheTransactionThatDeletesTheParent(Script):
    """The deletion drops the write of the result, and the stage must keep its non-hits nevertheless."""

    HAS_STAGES = True

    def run_race(self):
        run, stage, *_ = yield from self.user.create_first_runs()
        yield from self.user.registry.call_until_answered(control.SetPaused(run.run_id, True))
        for numbers in (range(9), range(9, 18)):  # Each fits into the buffer of a sender.
            yield from self.send_frames(run, numbers)
        yield from self.user.request_finish(run)
        self.start_task(self.user.registry.call_until_answered(control.SetPaused(run.run_id, False)))
        network, links = self.world.network, [("worker-0", name) for name in self.world.coordinator_names]
        while True:
            _, pointer = yield from self.wait_for_event(
                "worker: result stored", lambda each: each.collection_id == run.run_id
            )
            network.block_links(links)
            yield 0
            if self.history.stages.has_non_hit(pointer.object_id, range(18)):
                break
            network.unblock_links(links)
        # A transaction stays in flight, so that the commit and the deletion join the next one.
        self.world.store.is_paused = True
        self.start_task(self.user.read_status(stage))
        yield 0.1
        network.unblock_links(links)
        yield 0.1
        self.history.record_deletion_request(run)
        self.start_task(self.user.registry.call_until_answered(control.DeleteRun(run.run_id, force=True)))
        yield 0.1
        self.call_later(0, self.world.store.resume)
        yield from self.wait_for_event("check: result deleted in the transaction of its commit")


class DeletionDuringAWedgeJob(Script):
    """The job of the deleted run must lose its lease before it links its file into the other run's directory."""

    HAS_ARCHIVE = True

    def run_race(self):
        [run] = yield from self.user.create_first_runs()
        second_run = yield from self.user.create_run(run)
        self.start_sender(run, range(3))
        archiver, _ = yield from self.wait_for_event("archiver: file verified")
        archiver.is_paused = True
        self.history.record_deletion_request(run)
        yield from self.user.registry.call_until_answered(control.DeleteRun(run.run_id, force=True))
        self.call_later(0, archiver.resume)
        yield from self.wait_for_event(
            "archiver: commit refused", lambda error: "no longer owns the wedge" in str(error)
        )
        yield from self.user.request_finish(second_run)


class OldestFileLacksAReleasedFrame(Script):
    """Only the file of the reprocessed run has the frame, so a link over that file would lose it."""

    HAS_ARCHIVE = True

    def run_race(self):
        [run] = yield from self.user.create_first_runs()
        second_run = yield from self.user.create_run(run)
        yield from self.send_frames(run, range(3))
        yield from self.user.request_finish(run)
        for each in (run, second_run):
            while not (yield from self.user.read_status(each)).is_archived:
                yield 0.2
        yield from self.wait_until(lambda: bool(self.list_copies(run, 1)) != self.MAY_RELEASE, "the release of frame 1")
        directory, key = self.world.archive.files.directories[run.name], (run.name, 0)
        directory.wedge_files[key] = WedgeFile(directory.wedge_files[key].rows - {create_row(1, 0)})
        yield from self.wait_for_event("archiver: files merged", timeout=120)


class OldestFileLacksAStoredFrame(OldestFileLacksAReleasedFrame):
    """The run must become archived again, instead of two jobs undoing each other."""

    MAY_RELEASE = False


class DiscardScript(Script):
    HAS_ARCHIVE = KEEPS_ONLY_HITS = True

    def wait_for_discard(self, run):
        """Return the number of a frame that is discarded, once no receiver holds any frame."""
        discarded = self.history.frame_sets[run.frame_set_id].discarded
        yield from self.wait_until(lambda: not any(self.list_copies(run, number) for number in range(9)), "the release")
        assert discarded, "race: no frame is discarded"
        return min(discarded)

    def send_unreported_repeat(self):
        """Return a run, and the number of a discarded frame whose repeat is acknowledged and never reported."""
        [run] = yield from self.user.create_first_runs()
        yield from self.send_frames(run, range(9))
        yield from self.user.request_finish(run)
        number = yield from self.wait_for_discard(run)
        self.start_sender(run, [number])
        sender, _ = yield from self.wait_for_event("sender: frame acknowledged")
        self.world.network.block_links([(sender.name, name) for name in self.world.coordinator_names])
        self.call_later(0, sender.crash)
        assert self.scheduler.coverage["sender: released frame repeated"], "race: the frame is no repeat"
        return run, number

    def start_read_errors(self, copies):
        for host, address in copies:
            host.disk.unreadable_addresses.add(address)
            self.scheduler.processes[host.info.name].scrub_records()

    def end_read_errors(self, run, number):
        """The repeat must return, and must then be archived like any other frame."""
        for host in self.world.hosts.values():
            host.disk.unreadable_addresses.clear()
        self.world.scrub_disks()
        files = self.world.archive.files
        yield from self.wait_until(
            lambda: create_row(number, 0) in files.collect_rows(run.frame_set_id), "its archiving"
        )


class QuarantinedRepeatOfADiscardedFrame(DiscardScript):
    """Both copies stay unreadable for longer than any timeout, and neither may be dropped."""

    def run_race(self):
        run, number = yield from self.send_unreported_repeat()
        copies = self.list_copies(run, number)
        for _ in range(100):  # A duplicate write that is still in flight replaces a copy with a readable one.
            self.start_read_errors(copies)
            yield 0.01
        yield REPEAT_COPY_TIMEOUT + 5
        assert [address in host.disk.quarantined_addresses for host, address in copies] == [True, True], "race: dropped"
        yield from self.end_read_errors(run, number)


class RepairOfARepeatWhoseSourceIsThenQuarantined(DiscardScript):
    """The repair copy is then the only readable one, and must not count as a leftover of the release."""

    def run_race(self):
        run, number = yield from self.send_unreported_repeat()
        first_copy, source_copy = self.list_copies(run, number)
        self.start_read_errors([first_copy])
        yield from self.wait_for_event("receiver: records repaired", lambda detail: detail[0] == source_copy[1][0])
        self.start_read_errors([source_copy])
        assert source_copy[1] in source_copy[0].disk.quarantined_addresses, "race: the source is readable"
        yield 5
        yield from self.end_read_errors(run, number)


class LateReportWhileTwoDomainsAreDown(DiscardScript):
    """The registry cannot see whether the reported frames were stored again, and must not cancel their discard."""

    def run_race(self):
        [run] = yield from self.user.create_first_runs()
        sender = self.start_sender(run, range(9))
        sender.stays_open = True
        yield from self.wait_until(lambda: len(sender.acknowledged_rows) == 9, "the last acknowledgment")
        yield from self.wait_for_discard(run)
        status = yield from self.user.read_status(run)
        links = [(host, name) for host in list(self.world.hosts)[:2] for name in self.world.coordinator_names]
        self.world.network.block_links(links)
        yield 5
        flag = self.expect_event("registry: repeats unconfirmed")
        yield from self.user.registry.call_until_answered(
            control.ReportFrames(sender.session_id, pack_rows(sender.rows))
        )
        assert flag.is_done, "race: the report found every receiver"
        self.world.network.unblock_links(links)
        sender.stays_open = False
        yield 10
        later_status = yield from self.user.read_status(run)
        assert (later_status.discarded_frame_count, later_status.lost_frame_count) == (status.discarded_frame_count, 0)
        yield from self.user.request_finish(run)


class DrainDuringAStalledDrop(Script):
    """A drain moves a verified copy on which a pending drop relies, and the new copy is lost before that drop."""

    DOMAINS = "abcd"

    def run_race(self):
        [run] = yield from self.user.create_first_runs()
        yield from self.send_frames(run, [0])
        yield from self.user.request_finish(run)
        receiver = self.scheduler.processes[self.list_copies(run, 0)[0][0].info.name]
        receiver.crash()
        yield from self.wait_until(lambda: len(self.list_copies(run, 0)) == 3, "the repair")
        Receiver(self.world, receiver.name)
        dropper, task = yield from self.wait_for_event("receiver: drop accepted", has_frames)
        drop = self.expect_event("receiver: copy dropped", lambda address: address[0] == task.records.series)
        self.start_task(self._stall_next_task(dropper.host))
        dropper.host.task_delay = 30.0
        holders = [host for host, _ in self.list_copies(run, 0)]
        drained_host = next(host for host in holders if host is not dropper.host)
        drained_host.is_leaving = drained_host.is_drain_requested = True
        yield from self._request_drain(drained_host.info.name, is_dead=False)
        self.start_task(self._remove_retired_host(drained_host))
        yield from self.wait_until(lambda: drained_host.is_removed, "the end of the drain")
        [(new_host, address)] = (copy for copy in self.list_copies(run, 0) if copy[0] not in holders)
        self.resume_task(self._run_fault(partial(self._corrupt_copies, [new_host], address)), None)
        assert address in new_host.disk.corrupt_addresses and not drop.is_done, "race: the drop has preceded the loss"
        yield from self.wait_until(lambda: drop.is_done, "the drop")

    @staticmethod
    def _stall_next_task(host):
        yield 0.01
        host.task_delay = None


class CorruptLastCopyOfAnUnacknowledgedFrame(Script):
    """The registry cannot tell it from an acknowledged frame, so status must name it, and the operator gives it up."""

    def run_race(self):
        [run] = yield from self.user.create_first_runs()
        sender = self.start_sender(run, [0])
        yield from self.wait_for_event("receiver: records synced", lambda detail: detail[0].holds_frames)
        self.call_later(0, sender.crash)
        yield from self.wait_until(lambda: len(self.list_copies(run, 0)) == 2, "the second write")
        assert not sender.acknowledged_rows, "race: the frame is acknowledged"
        (host, address), (other_host, _) = self.list_copies(run, 0)
        # Both happen at once, so that repair, however prompt, finds no readable source.
        host.disk.corrupt_addresses.add(address)
        self.scheduler.processes[other_host.info.name].crash()
        other_host.disk.remove_record(address)
        Receiver(self.world, other_host.info.name)
        self.world.scrub_disks()
        host.is_leaving = host.is_drain_requested = True
        yield from self._request_drain(host.info.name, is_dead=False)
        self.start_task(self._remove_retired_host(host))
        yield from self.wait_for_event("user: last unreadable copy given up", timeout=120)
        yield from self.user.request_finish(run)


class DeletionBeforeTheAdoptionOfAFrame(Script):
    """The archive has every frame that the registry knows, and a crashed sender has filled a gap without a report."""

    HAS_ARCHIVE = True

    def run_race(self):
        [run] = yield from self.user.create_first_runs()
        yield from self.send_frames(run, range(3))
        yield from self.user.request_finish(run, 4)
        while not (yield from self.user.read_status(run)).is_archived:
            yield 0.5
        sender = self.start_sender(run, [3])
        yield from self.wait_for_event("receiver: records synced", lambda detail: detail[0].holds_frames)
        self.world.network.block_links([(sender.name, name) for name in self.world.coordinator_names])
        yield from self.wait_until(lambda: sender.acknowledged_rows, "the acknowledgment")
        sender.crash()
        assert not (yield from self.user.delete_without_force(run)), "race: the run is deleted"


@pytest.mark.parametrize(
    "script_type",
    [
        GapThatOnlyTheStageExcludes,
        CommitInTheTransactionThatDeletesTheParent,
        DeletionDuringAWedgeJob,
        OldestFileLacksAReleasedFrame,
        OldestFileLacksAStoredFrame,
        QuarantinedRepeatOfADiscardedFrame,
        RepairOfARepeatWhoseSourceIsThenQuarantined,
        LateReportWhileTwoDomainsAreDown,
        DrainDuringAStalledDrop,
        CorruptLastCopyOfAnUnacknowledgedFrame,
        DeletionBeforeTheAdoptionOfAFrame,
    ],
)
def test_race_occurs_and_breaks_no_promise(script_type):
    for seed in range(SEED_COUNT):
        assert ScriptedWorld(seed, script_type).run()["script: race completed"]


def test_deletion_before_adoption_is_caught(monkeypatch):
    """Fewer than one in 800 random seeds catch this mutation."""
    archive_mutations.delete_before_adoption(monkeypatch)
    for seed in range(SEED_COUNT):
        with pytest.raises(SimulationError, match=r"deletion: frame .* is in no file"):
            ScriptedWorld(seed, DeletionBeforeTheAdoptionOfAFrame).run()
