# An MTZ file did not name its groups, and exports did not mention an uncertain count

**Found by** an independent tester (a model). With two keys, every column was `IMEAN_~N`. `export frames` and `export results` printed nothing about a count that may lack last frames. `open_archive` omitted a run named `lost+found`.

**Cause.** A label cannot have a comma. The summaries of the exports lacked the field. The scan skipped that name, to avoid the file system's own directory.

**Fix.** The dataset of each column names its group. Both exports print and record an uncertain count. `lost+found` is skipped only if it cannot be read.

**Tests.** `test_each_crystal_is_merged_into_the_group_of_its_frame`, `test_exports_say_that_the_frame_count_is_uncertain` and `test_run_may_have_the_name_of_a_directory_of_the_file_system`.
