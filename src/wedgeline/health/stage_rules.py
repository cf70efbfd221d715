"""Makes the health of a run cover its stages, because a scientist takes them for one experiment."""

from msgspec.structs import replace

from wedgeline.health.findings import sort_findings
from wedgeline.health.run_rules import NEUTRAL_TITLES
from wedgeline.protocol.status import Finding, Health, RunStatus

PARENT_WAIT_TITLES = ("Waiting for parent", "Waiting for frames")


def _attribute_finding(stage: RunStatus, finding: Finding) -> Finding:
    return replace(finding, detail=f"stage {stage.name}: {finding.detail}", stage_name=stage.name)


def _find_slower_progress(run: RunStatus) -> list[Finding]:
    """Return the progress of a stage that is behind a green `run`, a grey one first. No finding is a warning."""
    title = run.findings[0].title
    if title in NEUTRAL_TITLES:
        return []
    level_titles = (title,) if title == "Complete" else (title, "Complete", "Keeping up", *PARENT_WAIT_TITLES)
    findings = [_attribute_finding(stage, stage.findings[0]) for stage in run.stage_statuses]
    slower_findings = [finding for finding in findings if finding.title not in level_titles]
    return sorted(slower_findings, key=lambda finding: finding.title not in NEUTRAL_TITLES)[:1]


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
