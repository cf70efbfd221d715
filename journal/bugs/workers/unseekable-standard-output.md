# A program could no longer write HDF5 to its standard output

**Found by** an independent tester (a model). The standard output was a file in 0.2.0, and had become a pipe.

**Cause.** A pipe shows the end of all writers and needs no disk space, but it has no path and cannot seek.

**Fix.** The standard output is a file if the command passes `/dev/stdout` as an argument, or after the program has failed with an error
that suggests a pipe. That file is read when the standard error has ended and no process of the slot has the file open.

**Failed attempt.** A memfd with a read lease needs no disk and shows its last writer exactly, but HDF5 refuses a file without a path.
A file for every program would lose the immunity to a full disk.

**Cost.** [Two more starts](reopened-standard-output.md) of such a program in each slot process. A program that ignores a failed seek on descriptor 1 needs `{output}`.

**Tests.** `tests/unit/test_command_files.py`, from `test_program_writes_hdf5_to_its_standard_output` on.
