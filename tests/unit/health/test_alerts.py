"""The shipped Prometheus rules, evaluated by `promtool`."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[3]
RULES_PATH = REPOSITORY / "examples" / "prometheus" / "alerts.yml"
HEALTHY = {
    "health": "0x80",
    "problems": "0x80",
    "runs_losing_frames": "0x80",
    "seconds_until_full": "+Inf " * 80,
    "under_replicated_records": "0x80",
}
# The series that differ from `HEALTHY`, sampled every 10 s; the time of the check; and the alerts that fire then.
CASES = {
    "healthy": ({}, "12m", []),
    "takeover": ({"health": "0x5 stale _ 0x70"}, "70s", []),
    "no coordinator": ({"health": "0x5 stale"}, "2m", ["NoCoordinator"]),
    "brief loss": ({"runs_losing_frames": "0x5 1 0x70"}, "60s", ["LosingFrames"]),
    "critical": ({"health": "2x80", "problems": "1x80"}, "2m", ["Critical"]),
    "receiver down": ({"health": "1x80", "problems": "1x80"}, "2m", ["NeedsAttention"]),
    "disks filling": ({"seconds_until_full": "1500-10x80"}, "2m", ["DisksFilling"]),
    "brief repair": ({"health": "1x80", "under_replicated_records": "5x80"}, "5m", []),
    "stuck repair": ({"health": "1x80", "under_replicated_records": "5x80"}, "12m", ["OneCopy", "LastingWarning"]),
    "no job": (None, "2m", ["NotScraped"]),
}


def test_rules_read_only_documented_metrics():
    manual = (REPOSITORY / "docs" / "monitoring.md").read_text()
    names = set(re.findall(r"wedgeline_(\w+)", RULES_PATH.read_text()))
    assert names == HEALTHY.keys()
    assert all(f"`{name}`" in manual for name in names)


@pytest.mark.skipif(shutil.which("promtool") is None, reason="promtool is not on PATH")
@pytest.mark.parametrize("case", CASES)
def test_expected_alerts_fire(tmp_path, case):
    changes, check_time, alert_names = CASES[case]
    series = {}
    if changes is not None:
        series = {"up": "1x80"} | {f"wedgeline_{name}": values for name, values in (HEALTHY | changes).items()}
    test = {
        "interval": "10s",
        "input_series": [
            {"series": f'{name}{{job="wedgeline", instance="registry-0"}}', "values": values.strip()}
            for name, values in series.items()
        ],
        "promql_expr_test": [
            {
                "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
                "eval_time": check_time,
                "exp_samples": [{"labels": f'{{alertname="Wedgeline{name}"}}', "value": 1} for name in alert_names],
            }
        ],
    }
    path = tmp_path / "test.json"
    path.write_text(json.dumps({"rule_files": [str(RULES_PATH)], "evaluation_interval": "10s", "tests": [test]}))
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
