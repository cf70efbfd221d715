import cyclopts

from benchmarks.tail_latency.trial import run_benchmark

cyclopts.run(run_benchmark)
