# The main job, repeated

## The question

The whole run of 1.32 M images [held once](main-job.md). Since then the coordinator's indexes, packing, advance grants and the probing of silent receivers have changed.
Does it still hold, with the three failures and every promise checked, and did those changes remove what stood in the way? One machine cannot answer that: its disk cannot take
the 4.2 TB of two copies, and the earlier faults needed many receivers in a failure domain. The hosts' disks of 32 GiB set the smallest cluster, which is the earlier one.
The trials at higher rates are not repeated.
