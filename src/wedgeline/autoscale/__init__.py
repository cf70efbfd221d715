"""Submits and ends the Slurm jobs of one processor's workers, following its backlog."""
