"""Makes the health of a run cover its stages, because a scientist takes them for one experiment."""

from msgspec.structs import replace

from wedgeline.health.findings import sort_findings
from wedgeline.protocol.status import Finding, Health, RunStatus

# While a run has one of these titles, its own progress needs no attention, and that of a stage may.
SETTLED_TITLES = ("Complete", "Keeping up")
PARENT_WAIT_TITLES = ("Waiting for parent", "Waiting for frames")


def _attribute_finding(stage: RunStatus, finding: Finding) -> Finding:
    return replace(finding, detail=f"stage {stage.name}: {finding.detail}", stage_name=stage.name)


def _find_slower_progress(run: RunStatus) -> list[Finding]:
    """Return the progress of the first stage that is behind `run`. No finding of either is a warning."""
    title = run.findings[0].title
    for stage in run.stage_statuses if title in SETTLED_TITLES else ():
        finding = stage.findings[0]
        is_level = finding.title in (title, "Complete") or (title != "Complete" and finding.title in PARENT_WAIT_TITLES)
        if not is_level:
            return [_attribute_finding(stage, finding)]
    return []


def add_stages(run: RunStatus, stages: list[RunStatus]) -> None:
    """Add the findings of the assessed `stages` to those of their assessed parent `run`.

    A stage repeats word for word a finding about the frames that it shares with its parent. That is not added again.
    """
    run.stage_statuses = stages
    findings = [finding for finding in run.findings if finding.health != Health.OK]
    findings += [
        _attribute_finding(stage, finding)
        for stage in stages
        for finding in stage.findings
        if finding.health != Health.OK and finding not in run.findings
    ]
    run.findings = sort_findings(findings) or _find_slower_progress(run) or run.findings
    run.health, run.summary = run.findings[0].health, run.findings[0].summary
