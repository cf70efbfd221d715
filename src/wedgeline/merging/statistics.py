"""The figures of a merge, as `wedgeline merge --json` prints them. Lengths are in angstroms, and angles in degrees."""

import msgspec


class Figures(msgspec.Struct, frozen=True, kw_only=True):
    """Friedel mates are one unique reflection, and systematic absences are not counted."""

    observation_count: int = 0
    unique_count: int = 0
    possible_count: int = 0
    completeness: float = 0.0  # `unique_count / possible_count`.
    multiplicity: float = 0.0  # `observation_count / unique_count`.
    cc_half: float | None = None  # The value is None until enough reflections have an observation in both half-sets.


class Shell(Figures, frozen=True, kw_only=True):
    d_max: float
    d_min: float


class CellDistribution(msgspec.Struct, frozen=True):
    """Each list is in the order a, b, c, alpha, beta, gamma."""

    mean: list[float]
    standard_deviation: list[float]
    histograms: list[list[tuple[float, int]]]  # The center and crystal count of each occupied bin, in ascending order.
    bin_width: float


class GroupStatistics(Figures, frozen=True, kw_only=True):
    crystal_count: int = 0
    cell: CellDistribution | None = None  # The distribution is None if the group has no crystal.
    shells: list[Shell] = []  # The shells go from low to high resolution. All groups have the same limits.


class HistoryFigures(msgspec.Struct, frozen=True):
    crystal_count: int
    completeness: float
    multiplicity: float
    cc_half: float | None


class HistoryPoint(msgspec.Struct, frozen=True):
    total: HistoryFigures
    groups: dict[str, HistoryFigures]


class RunProgress(msgspec.Struct, frozen=True):
    result_count: int  # This many results have been merged so far.
    is_drained: bool  # Each readable result is merged, and only filling or excluding a gap adds another.
    lost_wedges: list[int]  # Their accepted results cannot be read, so the figures lack them.
    blocked_wedges: list[int] = []  # They lack a frame that is not excluded, so they have no result.
    is_frame_count_uncertain: bool = False  # The run may have had further frames, which the figures lack.
    metadata_chunk_count: int = 0  # The groups follow from this many chunks of added metadata.
    late_frame_count: int = 0  # These frames were saved after their wedge was processed, so no result has them.
    pause_reason: str | None = None  # The reason says why an operator must check the run.
    code_difference: str | None = None  # This names the packages and programs in which the run's results differ.
    settings_error: str | None = None  # This says why the run may have the wrong labels, geometry and processor.
    is_short_of_armed_count: bool = False  # The detector was stopped early, or has dropped the last frames.
    parent_code_difference: str | None = None  # This is the `code_difference` of a stage's parent.


class MergeStatistics(msgspec.Struct, frozen=True, kw_only=True):
    space_group: str
    total: GroupStatistics
    groups: dict[str, GroupStatistics]  # A crystal whose frame has no group is only in `total`.
    rejected_crystal_count: int  # These crystals are not merged, because their cells do not fit the space group.
    # An operator is a text such as "k,h,-l". The list is empty unless the indexing is ambiguous.
    ambiguity_operators: list[str]
    warnings: list[str]
    runs: dict[str, RunProgress] = {}  # `follow_runs` sets this field.
    # `follow_runs` sets the history if it has `follow`. The last point has the current figures.
    history: list[HistoryPoint] = []


def create_history_point(statistics: MergeStatistics) -> HistoryPoint:
    def select_figures(group: GroupStatistics) -> HistoryFigures:
        return HistoryFigures(group.crystal_count, group.completeness, group.multiplicity, group.cc_half)

    groups = {value: select_figures(group) for value, group in statistics.groups.items()}
    return HistoryPoint(select_figures(statistics.total), groups)
