# Putting a wedge file back erased frames after three kinds of loss

**Found by** an independent tester (a model), in a test of [an earlier fix](returned-file-erases-resent-wedge.md). No `*.h5.rewritten` was
written, and the backup erased 50 of 50 later frames.

| Loss | Cause | Fix |
|---|---|---|
| A flipped payload bit that no read had reported | The job trusted the file's index | It verifies the frames before it adds any |
| The run was then reprocessed and deleted | A job got only the losses of its own directory | It gets those of each directory with the same files |
| An export into the run's archive directory wrote the new file | Its frames counted as those of the lost file | In a wedge with a loss, an export records only lost frames as archived |

**Cost.** A wedge file that grows is read once more.

**Test.** `test_returned_file_erases_no_frame_after_an_indirect_loss`.
