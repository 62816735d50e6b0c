# Pacing bulk work

## Problem

Each bulk process was [limited to 16 MB/s](commit-isolation.md#bulk-transactions) of WAL while the writer had 100 commits/s. That was too slow for a
fast log, too fast for a slow one or for several processes, and it also applied to a subscription's initial copy beside the subscription's own commits.

## The controller

| Question | Rejected | Chosen |
|---|---|---|
| Which latency | Whole transactions. They include the client's time and the waits for the batch's own locks, and one slow statement type hides the rest | A commit's wait for the log. It is the same for all transactions, and includes the wait for a CPU after the wake-up |
| Which target | A fixed one. Log nodes in three zones can exceed it without any bulk work | The p99 without bulk work, plus a tolerance |
| How to get a p99 | A histogram in each interval. At 100 commits/s, an interval has five samples | Backends count the commits above one threshold. The logarithm of the rate moves by the slow share minus 1%, which is stationary at the p99 for any sample size. Without bulk work, the same rule moves the threshold |
| The storage lag | In bytes, as for backpressure. 128 MiB are seconds of WAL | In time, because a page read waits that long if its written-LSN slot is ahead of storage |

A noisy host was the reason not to build this earlier. Three bounds limit that: a step changes the rate by at most a third, the rate stays above 8 MB/s, and at that
minimum slow commits raise the baseline instead.

The old rule lifted the limit whenever any session had waited 50 ms for any lock. Hot rows have such waits exactly when commits stall, which would disable the controller when it is
needed. A row lock now counts only if the bulk transaction holds it.

## Results

`bench.commits pacing` on an otherwise idle 32-vCPU machine, with the [optimized server](optimized-server.md): an update of 600,000 rows beside 40,000 commits/s, with only the log on the disk.

| `lakeshared.bulk_wal_rate` | Seconds | Commit p99 before and during, ms |
|---|---|---|
| 16 MB | 10.4 | 3.1 to 4.1 |
| Adaptive | 2.7; 3.5; 3.0 | 3.1 to 6.0; 3.2 to 8.8; 3.3 to 7.2 |
| None | 2.7; 2.2; 2.3 | 3.7 to 7.6; 3.4 to 7.4; 3.5 to 7.1 |

The update is 3.4 times as fast as before. But one process hardly overloads this log, so the run does not show that the controller protects commits better than no limit.
Only its simulation does. An update of 100 million rows was not run.

One later run updated 5 million rows beside 40,000 commits/s in 22.8 s, which is 3.8 times the fixed limit's rate above. The commit p99 went from 3.6 to 9.0 ms.

## Batches

A nightly job updates a few thousand rows in each transaction. The first MiB of each was exempt, so such a job was not paced at all, and its commits counted as the application's.

| Option | Verdict |
|---|---|
| A lower threshold for delays between rows | Rejected. The batch would hold its row locks for longer |
| A delay before the backend's next write | Rejected. Behind a connection pool, the next write is another client's |
| A delay after the commit has released its locks | Chosen. Only the batch's client waits |

A batch takes its WAL from the rate while it runs, not at its commit. Otherwise its run time and its delay would add up, and the controller would settle at half of the possible speed.

**This did not bring the p99 beside batches under 20 ms.** In [two pairs of runs](local-writes.md#results) with 5,000 rows in a batch, it was 111 and 296 ms before, and 668 and 81 ms after, at 98,000 to 135,000 rows a second.
The shared disk wrote 400 to 570 MB/s, and on average 75 to 128 of the 192 clients waited for the log. By inference, the clients' queue then grows while the p99 of that wait is still within the tolerance.
A controller that also follows the mean wait was not tried, and neither were smaller batches.
