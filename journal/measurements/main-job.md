# Where the time goes in the main job

## The question

One 32-core VM holds 1,100 images/s only with a store that writes nothing, and only for a minute. Its disk cannot take the 4.1 TB of a run's two copies.
So only separate hosts can answer this: does the whole run hold, with every image synced twice and decoded, while a sixth of the receivers dies? And at
what rate does it stop holding, and why? The smallest cluster that answers it is set by the hosts' disks, which have 32 GiB each.
