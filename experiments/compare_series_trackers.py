"""Counts the schedules in which a gateway breaks each invariant of tests/unit/gateway/schedules.py.

    python -m experiments.compare_series_trackers 10000
    PYTHONPATH=CHECKOUT_OF_0.3.3/src python -m experiments.compare_series_trackers 10000

The second form runs the tracker of version 0.3.3, which inferred series from dates and positions, against the finishing
rules of that version. The results are in journal/decisions/series-by-ids.md.
"""

import importlib.util
import sys
from collections import Counter
from types import SimpleNamespace

from tests.unit.gateway.fake_cluster import FakeClient, FakeRun
from tests.unit.gateway.schedules import UNKNOWABLE, create_scenario, list_violations
from tests.unit.gateway.simulation import Simulation


class OldRun(FakeRun):
    """In version 0.3.3 every finish was final."""

    @property
    def objects(self):
        return SimpleNamespace(read_attachment=lambda name, _: self.attachments[name])

    def finish(self, frame_count=None, reason=None, timeout=None, stopped_early=False, may_lack_last_frames=False):
        count = self.frame_set.get_extent() if frame_count is None else frame_count
        super().finish(count, reason)
        self.frame_set.is_uncertain = may_lack_last_frames and count != self.info.expected_frame_count


class OldClient(FakeClient):
    run_class = OldRun


class OldSimulation(Simulation):
    client_class = OldClient
    run_creation_module = "wedgeline.gateway.runs"

    def _get_grant_replacements(self):
        return {}

    def _has_new_series(self):
        return False


def main():
    simulation_class = Simulation if importlib.util.find_spec("wedgeline.gateway.tracker") else OldSimulation
    counts, examples = Counter(), {}
    for seed in range(int(sys.argv[1])):
        scenario, faults = create_scenario(seed)
        if scenario.joined_endpoints:  # The simulation cannot start a listening leader of version 0.3.3.
            continue
        outcome = simulation_class(scenario).run_schedule()
        violations = list_violations(scenario, faults, outcome)
        names = {violation.partition(":")[0] for violation in violations}
        totals = {"schedules", *(["any but unknowable"] if names - {UNKNOWABLE} else [])}
        totals |= {"flagged"} if any(run.pause_reason for run in outcome.runs) else set()
        counts.update((name, scenario.has_repeated_ids) for name in names | totals)
        for name in names:
            examples.setdefault(name, []).append((len(scenario.schedule), seed))
    print(f"{'':20} {'unique ids':>12} {'repeated ids':>12}  seeds of the shortest schedules")
    for name in sorted({name for name, _ in counts}):
        seeds = [seed for _, seed in sorted(examples.get(name, []))[:3]]
        print(f"{name:20} {counts[name, False]:12} {counts[name, True]:12}  {seeds or ''}")


if __name__ == "__main__":
    main()
