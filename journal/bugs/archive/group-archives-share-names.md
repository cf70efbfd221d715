# The DIALS files of one group replaced those of another

**Found by** an independent tester (a model). The archives from `export results --group` of two groups were extracted into one directory.
The second replaced the first one's crystals without an error.

**Cause.** A selection kept the file names of the whole wedge.

**Fix.** Each name has the group's letters and digits, and a checksum of the group, before its suffix. `*_integrated.*` still matches.

**Cost.** A script that names one file of a group exactly needs the new name. If a group is extracted beside its whole run, `*_integrated.*` matches its
crystals twice, which `dials.scale` refuses.

**Test.** `test_dials_archives_of_groups_share_no_file_name`.
