# The autoscaler refused a quoted `-a`, and misreported a UTF-16 script

**Found by** an independent tester (a model), with `#SBATCH --comment="run -a 3"` and a script as PowerShell saves it.

**Cause.** The search for refused directives ignored quotes. For the same reason, a quoted `#` hid a real `--array` after it. Only the UTF-8 byte order mark was known.

**Fix.** The search skips quoted and escaped text, and a UTF-16 script is submitted as UTF-8.

**Tests.** The tests of directives and of a script from Windows in `tests/unit/autoscale/test_slurm.py`.
