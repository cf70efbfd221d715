# A high frame rate on separate hosts

## The question

One 32-core VM commits 5,300 to 6,700 wedges a second for 10,000 slots, while the slots' ten processes share its caches and its loopback device with the coordinator.
Does the registry reach 10,000 a second, with a claim p99 of 250 ms and 1,000 slots joining in a second, once the clients have hosts of their own? And does the rate of 200 kB frames
that holds grow with the number of receivers as raw TCP does? On one machine, more receivers only divide the same cores and the same disk.

The smallest cluster that answers the first question has three registry hosts, four client hosts and six receivers. The second needs four groups of one sender, six receivers
and two worker hosts, which are measured apart and then together.
