"""Checks each stage against the results of its parent.

- No wedge of a stage is granted before the parent's result for it is durable, unless the parent is gone.
- A grant holds that result's hits, or all of its frames if it classifies none or is incomplete. Only a request to the
  stage itself, or a discard, removes a frame from those.
- Each such wedge gets one result. The audit checks that, because it leaves the stage no other exclusion.
- No hit of the parent is discarded, unless the parent is deleted with force. `Archive` checks that at each release.
"""

from wedgeline.protocol.records import decode_bitmap

FIRST_STAGE_SEED = 1_000_000_000  # Each seed from here on has stages. Lower ones draw no random number for them.


class StageLedger:
    def __init__(self, scheduler, history):
        self._scheduler, self._history = scheduler, history
        self.orphan_ids = set()  # Stages that returned from the archive before their parent.
        self.force_deleted_ids = set()
        self._submitted_frames = {}  # By token: the frames that the result selects, and the others.

    def record_submission(self, token, numbers, hit_frames, is_complete):
        selected = set(decode_bitmap(hit_frames)) if hit_frames is not None and is_complete else set(numbers)
        self._submitted_frames[token] = selected, set(numbers) - selected

    def has_non_hit(self, token, numbers):
        """Whether a result has been submitted with `token`, and marks one of the frames `numbers` as no hit."""
        return token in self._submitted_frames and not self._submitted_frames[token][1].isdisjoint(numbers)

    def observe_result(self, run_id, wedge_index, token):
        """The result of `token` has become durable."""
        selected, non_hits = self._submitted_frames[token]
        run = self._history.runs[run_id]
        run.selected_frames[wedge_index] = selected
        run.non_hits |= non_hits

    def get_parent(self, run):
        return self._history.runs.get(run.parent_run_id)

    def depends_on_parent(self, run):
        is_gone = run.parent_run_id in self._history.deleted_ids or run.run_id in self.orphan_ids
        return run.parent_run_id is not None and not is_gone

    def is_protected(self, parent, number):
        """A forced deletion gives up the hits of a run."""
        is_forced = parent.info.run_id in self.force_deleted_ids
        return not is_forced and any(number in frames for frames in parent.selected_frames.values())

    def get_excludable_frames(self, stage):
        parent, frame_set = self.get_parent(stage.info), self._history.frame_sets[stage.info.frame_set_id]
        inherited = parent.excludable | frame_set.excludable_gaps
        return stage.excludable | parent.non_hits | inherited.difference(*parent.selected_frames.values())

    def check_grant(self, run, wedge_index, numbers):
        """`History.record_exclusion` has checked the frames that the grant omits."""
        parent = self.get_parent(run)
        selected = parent and parent.selected_frames.get(wedge_index)
        if selected is None:
            assert not self.depends_on_parent(run), f"stage: wedge {wedge_index} is granted before its parent's result"
        elif run.run_id not in self.orphan_ids:
            others = sorted(numbers - selected)
            assert not others, (
                f"stage: the grant of wedge {wedge_index} holds {others}, which are no hits of its parent"
            )
            self._scheduler.coverage["check: stage grant"] += 1
