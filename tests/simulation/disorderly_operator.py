"""A disorderly operator, who finishes, excludes, reprocesses and restarts senders in any order, while frames arrive.

After the last fault, the operator pastes the commands that status advises. That alone must make each run complete.
"""

import re

from tests.simulation.finishing import OPERATOR_SEEDS
from tests.simulation.sender import Sender, create_row
from tests.simulation.workload import POLL_INTERVAL, User
from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.placement import Partition

ADVICE = re.compile(r"`wedgeline run (finish|exclude) (\S+?)( --[^`]*)?`")
MAX_ADVICE_COUNT = 4  # For one run: give up a partition, correct the count, exclude the gaps, confirm the count.


def has_operator(seed):
    return seed % 1_000_000_000 in OPERATOR_SEEDS


class Operator(User):
    def _choose_expected_count(self):
        return self.random.choice([None, None, self._frame_count, self._frame_count, self._frame_count + 11, 4])

    def _run_script(self):
        runs = yield from self._create_first_runs()
        self._sent_count = 0
        self._start_senders(runs)
        actions = [
            *[self._finish_at_random] * 5,
            *[self._start_senders, self._kill_sender] * 2,
            *[self._interrupt_sender, self._exclude_gaps, self._reprocess_run, self._delete_any_run],
        ]
        for _ in range(self.random.randint(3, 9)):
            yield self.random.choice([0.05, 0.3, 1.0, 3.0]) * self.random.uniform(0.5, 1.5)
            yield from self.random.choice(actions)(runs) or ()
            yield from self.read_status(self.random.choice(runs))
        while self._controlled_run_count or self.history.healing_time is None or self._has_sender(runs[0]):
            yield POLL_INTERVAL
        yield from self._finish(runs[0], stopped_early=self.scheduler.draw_chance(0.3))
        for run in runs:
            yield from self._follow_advice(run, runs)
        self.is_done = True

    def _start_senders(self, runs):
        """Start a pass over the next frames, or over all of them again. A partition may never get its sender."""
        count, block_size = self.random.choice([1, 1, 1, 2, 3]), self.random.choice([1, 4])
        first_frame = self.random.choice([0, self._sent_count, self._sent_count])
        self._sent_count = self.random.randint(self._sent_count, self._frame_count)
        for partition in (Partition(index, count, block_size) for index in range(count)):
            numbers = filter(partition.__contains__, range(first_frame, self._sent_count))
            if count == 1 or self.scheduler.draw_chance(0.9):
                Sender(
                    self.world, runs[0], partition, [create_row(n, 0) for n in numbers if self.random.random() > 0.05]
                )

    def _choose_sender(self, runs):
        senders = [
            each for each in self.world.senders if each.is_alive and each.run.frame_set_id == runs[0].frame_set_id
        ]
        return self.random.choice(senders) if senders else None

    def _kill_sender(self, runs):
        if sender := self._choose_sender(runs):
            self.record_event("operator: sender killed", sender.name)
            sender.crash()

    def _interrupt_sender(self, runs):
        if sender := self._choose_sender(runs):
            self.record_event("operator: sender interrupted", sender.name)
            sender.is_interrupted = True

    def _finish_at_random(self, runs):
        draw_chance = self.scheduler.draw_chance
        frame_count = self.random.choice([None] * 6 + [self._frame_count, self._sent_count])
        yield from self._finish(
            runs[0], frame_count, stopped_early=draw_chance(0.4), may_lack_last_frames=draw_chance(0.2)
        )

    def _finish(self, run, frame_count=None, **options):
        """Return whether the request was accepted. One that is not answered in time may still take effect."""
        try:
            yield from self.request_finish(run, frame_count, **options)
        except InvalidRequestError as error:
            self.record_event("operator: count refused", error)
            return False
        return True

    def _exclude_gaps(self, runs):
        yield from self._exclude_frames(self.random.choice(runs), None)

    def _reprocess_run(self, runs):
        runs.append((yield from self._create_run(self.random.choice(runs))))

    def _delete_any_run(self, runs):
        if len(runs) > 1:
            yield from self._delete_run(runs.pop(self.random.randrange(len(runs))))

    def _follow_advice(self, run, runs):
        """A late adoption or a further sender can outdate any advice, so only the commands since then are counted."""
        commands, progress = [], None
        while not (status := (yield from self.read_status(run, wait_seconds=2))).is_complete:
            yield POLL_INTERVAL
            if progress != (progress := (status.saved_frame_count, len(self.world.senders))):
                commands = []
            if status.is_drained and not (status.blocking_frame_count or status.is_frame_count_uncertain):
                return  # It lacks a copy, which the auditor examines.
            advice = ADVICE.search(" ".join(finding.detail for finding in status.findings))
            if advice is None or "--force" in advice[0] or self._has_sender(run):  # The auditor forces a finish.
                continue
            commands.append(advice[0])
            assert len(commands) <= MAX_ADVICE_COUNT, f"advice: {run.name} is not complete after {commands}"
            self.record_event(f"operator: advised to {advice[1]}{re.sub('[0-9]+', 'N', advice[3] or '')}")
            [target] = (each for each in runs if each.name == advice[2])
            yield from self._run_command(target, advice[1], (advice[3] or "").split())
            if status.untaken_frame_count and advice[3] == " --stopped-early":
                corrected = yield from self.read_status(run)
                is_corrected = corrected.frame_count != status.frame_count or len(self.world.senders) != progress[1]
                assert is_corrected, f"advice: {run.name} keeps the count {status.frame_count} after {advice[0]}"

    def _run_command(self, run, verb, options):
        if verb == "exclude":
            yield from self._exclude_frames(run, None)
            return
        frame_count = int(options[1]) if "--frame-count" in options else None
        saved_count = len(self.history.frame_sets[run.frame_set_id].rows), len(self.world.senders)
        is_accepted = yield from self._finish(run, frame_count, stopped_early="--stopped-early" in options)
        is_outdated = saved_count != (len(self.history.frame_sets[run.frame_set_id].rows), len(self.world.senders))
        assert is_accepted or is_outdated, f"advice: the finish of {run.name} with {options} is refused"
