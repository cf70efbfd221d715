"""The health model: from the figures in a status to findings, a health and a summary. It does no I/O.

Rules:
- A rule is a generator of `Finding` that reads only its arguments. To add one, put the figures that it needs into the
  status, write the function in `run_rules.py` or `cluster_rules.py`, and list it in that module's `RULES`.
- The health is that of the worst finding. Among equals, the first in `RULES` gives the summary, so causes come first.
- Whatever the coordinator calls here runs under `report_defects`, so an exception cannot make it step down.
- A rule states only what is known, and advises only what would help.
"""
