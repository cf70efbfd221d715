# The page plots the hit rate by frame, and has another layout for many groups

## The problem

The trend of the hit rate covered the last five minutes, by the time of the commit. It could not say at which frames the jet had run dry.

## Where the counts come from

| Option | Outcome |
|---|---|
| A histogram in the coordinator | It would need a new stored record, because packed results leave its memory |
| **The dashboard follows `ListResults` by cursor** | Chosen. No stored format changes, and it works for runs of earlier versions |

The dashboard keeps at most 512 bins for a run, and adds neighbors when the run outgrows them. For a run of 1.32 million frames with 12,000 results, at a load average of 160:
the first view took 0.28, 0.33 and 0.69 s, and a further one 7, 11 and 63 ms. The reply has 3.5 kB, and its sum equals the counter `hits`.

An update takes only the results that its status already counts. A newer result can be that of the short last wedge, whose size the status does not know yet.

The first version showed the panel when its own request returned. That moved the wedge map after it was drawn, so a click could miss. The snapshot now says whether the panel is shown.

## Many groups

A screenshot with 24 groups was 3,283 pixels high at 1920 by 1080. The curve of the total set the axes, so all groups were in the first twentieth of each plot.
With more than four groups, the table of groups now has two halves, the plots are beside their legend, and the total is plotted only while its row has the pointer.
The same page has 2,657 pixels. With two keys, dark and light at one delay are on one line.
