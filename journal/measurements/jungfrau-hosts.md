# A JUNGFRAU on separate hosts

## The question

One 32-core VM is saturated by eight module streams, and a JUNGFRAU 10M has 40. With five times the hosts, does the frame rate that holds stay within 85% of that of eight streams?
Two things grow with the number of streams and could prevent it: the one leading process, which decides about every frame, and the exchange in which every reader sends to every
assembler. And does a lost gateway host cost only the frames that it held and the pieces that it missed? Network namespaces have shown that 40 streams give right answers, but they share
one machine's cores, so only separate hosts can show the rate.

The smallest cluster that answers it has five groups of hosts, each of which can carry eight streams by itself. The groups are measured apart, and then together.
