# Alert rules for Prometheus. Scrape the `metrics_port` of every node of one cluster under one job, named "wedgeline"
# or with that prefix. Only the active coordinator exports the health, so the rules aggregate over the job.
groups:
  - name: wedgeline
    rules:
      - alert: WedgelineLosingFrames
        expr: max by (job) (wedgeline_runs_losing_frames) > 0
        labels: {severity: critical}
        annotations:
          summary: A sender is giving up frames. `wedgeline status` names the cause.

      - alert: WedgelineCritical
        expr: max by (job) (wedgeline_health) == 2
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The health is critical. `wedgeline status` names the cause and the remedy.

      # Without an active coordinator there is no health, so the other rules are silent.
      - alert: WedgelineNoCoordinator
        expr: count by (job) (up{job=~"wedgeline.*"}) unless count by (job) (wedgeline_health)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No coordinator is active. Check the registry nodes with `wedgeline cluster check`.

      - alert: WedgelineNotScraped
        expr: absent(up{job=~"wedgeline.*"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Prometheus has no job whose name starts with "wedgeline".

      - alert: WedgelineNeedsAttention
        expr: max by (job) (wedgeline_problems) > 0 and max by (job) (wedgeline_health) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A warning will not end without a person. `wedgeline status --check` prints it.

      - alert: WedgelineDisksFilling
        expr: min by (job) (wedgeline_seconds_until_full) < 1800
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: The receivers are full in {{ $value | humanizeDuration }}.

      - alert: WedgelineOneCopy
        expr: max by (job) (wedgeline_under_replicated_records) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Records have had only one copy for 10 minutes.

      - alert: WedgelineLastingWarning
        expr: max by (job) (wedgeline_health) == 1
        for: 10m
        labels: {severity: info}
        annotations:
          summary: The health has been a warning for 10 minutes, such as for a growing backlog or a gap.
