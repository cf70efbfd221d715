# Six receivers on their own hosts

## The question

The user has six receivers, and no cluster of that shape has been run: the main job used 192 small ones, for their disks. What share of raw TCP and of the disks do six hosts carry through the loss of one?
On one machine, the receivers share one disk and have no links, so it cannot answer that. The smallest cluster has six receivers, and just enough senders and workers to saturate them.
