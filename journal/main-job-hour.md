# The main job for an hour

## Question

Does a cluster keep 40,000 commits a second, its scan latencies and right answers for an hour on 300 million rows, through a 20-minute
snapshot, an update of every loan and the loss of each kind of node? What grows meanwhile? Runs of two minutes on 25 million rows cannot show that.

The run needs 32 cores that do nothing else. Separate machines were no option: the available ones have 8 cores, and their writer
[peaks near 13,000 commits a second](component-benchmarks.md#the-analyst-mix).
