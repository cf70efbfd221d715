# The main job on busy hosts

## The question

The last whole run [missed the rate](main-job-repeated.md), with 51 takeovers and a repair of 17 minutes. Since then a busy coordinator no longer counts as dead, and copies are assessed in bounded steps.
Where does the time go now, with the three failures and a tenth of one sender's CPU time taken? And after the changes that this run suggests, what is left, and at what rate does the cluster stop holding?

One machine cannot answer that, because its disk cannot take the 4.2 TB of two copies, and its links have no delay. The hosts' disks of 32 GiB set the smallest cluster: 192 receivers.
