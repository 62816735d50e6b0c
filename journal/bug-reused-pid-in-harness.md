# The harness waited for a killed node's children until its timeout

**Found by** repeating the differential test on a loaded machine. Two of nine runs timed out in `Cluster.kill_nodes`.

**Likely cause.** The wait identified processes by PID alone. That machine used about 2,650 of its 32,768 PIDs each second, so an exited
child's PID could go to a long-lived thread between two polls. This is not confirmed: the failures did not record the process, and
547 kills of scan nodes, many while their function servers started, left none behind.

**Fix.** The wait also compares start times, and its error names the PIDs. Its timeout is unchanged.

**Test.** None fails without it on demand.
