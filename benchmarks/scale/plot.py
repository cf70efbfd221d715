"""Plots the timeline.json of a qualification."""

import json
from pathlib import Path

import cyclopts
import matplotlib.pyplot as plt
import numpy as np

LINE_COLOR, SECOND_LINE_COLOR, FAULT_COLOR = "#1f5fa8", "#9db9d9", "#c8452c"


def plot_timeline(timeline_file: Path, image_file: Path):
    """Draw ingest rate, acknowledgment latency, backlog, watermark and worker count, with the faults shaded."""
    timeline = json.loads(timeline_file.read_text())
    samples = timeline["samples"]
    # Each host records its own share of a fault that spans hosts.
    faults = {(fault["description"], round(fault["start_time"], -1)): fault for fault in timeline["faults"]}.values()
    minutes = np.array([sample["time"] for sample in samples]) / 60
    figure, axes = plt.subplots(5, sharex=True, figsize=(9, 8), layout="constrained")
    panels = {
        "frames_per_second": "Acknowledged\nframes/s",
        "latency": "Acknowledgment\nlatency (ms)",
        "backlog_wedge_count": "Backlog\n(wedges)",
        "watermark": "Watermark\n(wedges)",
        "worker_count": "Workers",
    }
    for panel, (key, label) in zip(axes, panels.items(), strict=True):
        if key == "latency":
            for statistic, name, color in (("maximum", "maximum", SECOND_LINE_COLOR), ("p50", "median", LINE_COLOR)):
                values = [sample[key][statistic] * 1000 if sample[key] else np.nan for sample in samples]
                panel.plot(minutes, values, color=color, linewidth=0.8, label=name)
            panel.set_ylim(0, 1.3 * panel.get_ylim()[1])
            panel.legend(loc="upper right", frameon=False, ncols=2)
        else:
            panel.plot(minutes, [sample[key] for sample in samples], color=LINE_COLOR, linewidth=1)
            panel.set_ylim(bottom=0)
        panel.set_ylabel(label)
        panel.spines[["top", "right"]].set_visible(False)
        for fault in faults:
            panel.axvspan(fault["start_time"] / 60, fault["end_time"] / 60, color=FAULT_COLOR, alpha=0.2, linewidth=1)
    for index, fault in enumerate(sorted(faults, key=lambda fault: fault["start_time"])):
        position = (fault["start_time"] + fault["end_time"]) / 120, 1.03 + 0.13 * (index % 3)
        axes[0].annotate(
            fault["description"], position, xycoords=("data", "axes fraction"), ha="center", color=FAULT_COLOR
        )
    axes[-1].set(xlabel="Minutes from the first frame", xlim=(0, minutes[-1]))
    figure.align_ylabels()
    figure.savefig(image_file, dpi=100)


if __name__ == "__main__":
    cyclopts.run(plot_timeline)
