#!/bin/bash
# One job of: wedgeline autoscale --processor NAME --max 40 --sbatch worker.sbatch
# Add your site's partition, account and memory. The job inherits the environment and the directory of `autoscale`.
#SBATCH --nodes=1
#SBATCH --ntasks=1
#SBATCH --cpus-per-task=4
#SBATCH --time=4:00:00
#SBATCH --output=wedgeline-%j.log
# Five minutes before the time limit, the worker stops claiming, finishes its wedges and exits.
# With a short --time, lower the 300 seconds.
#SBATCH --signal=B:URG@300

# `autoscale` sets WEDGELINE_CLUSTER and WEDGELINE_PROCESSOR. For CrystFEL, run indexamajig/worker.sh with this option.
exec wedgeline worker --slots "$SLURM_CPUS_PER_TASK"
