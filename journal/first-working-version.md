# The first working version

Commit **b7cfa4f** is the first that runs the whole main job, passes `make test`, and has the benchmark
and its figures. Later versions are measured against it with `bench/run`. Its product code equals that
of 7a07209, on which these figures were taken with
`bench/run --data-dir DIR --seconds 30 --set=shared_buffers=24GB --seed 7`: 20 million loans and payments,
128 pgbench clients, and 8 of 32 vCPUs for the scan nodes and DuckDB.

| Three consecutive runs on one cluster | 1 | 2 | 3 |
|---|---|---|---|
| Peak commits/s | 29,797 | 18,750 | 67,967 |
| Peak: commit p50 / p99, ms | 3.7 / 10.6 | 5.8 / 12.9 | 1.5 / 4.0 |
| 20,000/s offered: commit p50 / p99, ms | 2.6 / 32 | 3.8 / 78 | 1.0 / 3.0 |
| With one scan client: commits/s | 19,916 | 19,933 | 19,916 |
| With one scan client: commit p50 / p99, ms | 3.8 / 73 | 1,537 / 2,100 | 1.2 / 6.9 |
| `delinquency_by_dealer` p50 / p99, ms | 30 / 43 | 33 / 53 | 16 / 22 |
| DuckDB p50 / p99, ms | 78 / 96 | 33 / 42 | 113 / 176 |
| Freshness wait p50 / p99, ms | 0.7 / 9.0 | 1.1 / 20.0 | 0.7 / 6.5 |
| Core-seconds per scan, including ingest | 0.18 | 0.19 | 0.09 |
| DuckDB core-seconds per scan | 0.55 | 0.24 | 0.61 |

At a fixed rate, a commit's latency counts from its scheduled start, so a period in which the machine
cannot keep up shows as a queue, as in run 2. Loading took 141 s. The first scan from empty scan nodes
came after 3.3 to 5.5 s.

These runs do not show that scans leave commit latency unchanged: its p99 was higher with the scan
client in all three.

## What the benchmark taught

**The first figures were low.** Three runs of 108f63c on an otherwise idle
virtual machine, with 8 GB of shared buffers and 20 s phases, gave:

| Run | Peak commits/s | Scan p50, ms | DuckDB p50, ms |
|---|---|---|---|
| 1 | 15,837 | 41.8 | 77.3 |
| 2 | 15,233 | 31.8 | 72.6 |
| 3 | 20,312 | 39.9 | 72.2 |

The first guess was the commit path. It was not changed before the later runs. What was found:

- An index build bypasses shared buffers, so those runs began with every index cold. The benchmark
  now prewarms. Its gain was not measured by itself.
- One 25 s pgbench run on a warm cluster with all 32 cores rose from 20,800 to 55,100 commits/s in
  5 s steps. Each new backend faults in its own mapping of shared buffers, which have no huge pages
  here; `next_uptodate_folio` was the third symbol in an earlier profile. Compiler processes were also
  ending during that run, so the cause is likely but not proven. Each phase starts new backends.
- The host dominates everything else. The same cluster peaked at 68,000 commits/s and, minutes later,
  at 7,800. That run had a reader, which was the suspect. Alternating the reader on and off gave 24,500,
  24,900, 16,800 and 25,900 commits/s, and the slow one of these had three cores of steal time.

A comparison on such a machine has to alternate within seconds. `bench.commits` does that against
stock PostgreSQL.

**Small tests hid a planning failure.** At 20 million rows, `monthly_collections.sql` took a parallel
row plan under `auto`: 8.4 s against 7 ms. PostgreSQL estimates `date_trunc('month', paid_at)` at one
group per row, so sorting the scan's output looked more expensive than sorting in parallel workers.
The test only checked `require`. Raising the cost of row plans would have changed unrelated queries,
and shrinking the estimate for every expression key would be wrong for `lower(email)`. A function of a
timestamp column now counts as 200 values, PostgreSQL's default for an unknown expression.

## Where the time goes next

- A scan costs 0.09 to 0.19 core-seconds for 20 million rows, ingest included, against about 0.06 for
  one fused loop.
- `pg_prewarm` of 5.7 GB right after a restart took 99 s on a busy machine. Storage nodes discard their
  hydrated images at start, and a sequential reader waits for each stripe in turn.
- At peak, about 60% of the sampled backends were waiting for the log, and a third of the CPU was idle.

## The main job's short form on this version

`experiments/first-version/main_job.py --short --check none` runs today's benchmark on b7cfa4f, which lacks the settings and views that
it reads. These runs alternated with c153008 on an idle machine with 32 vCPUs: 25 million rows, 40,000 commits/s, 300 analysts, and
a statement timeout of 90 s.

| Three runs each | b7cfa4f | c153008 |
|---|---|---|
| Scan p99, ms | The timeout, in all three | 75, 73, 76 |
| Selective p50, ms | 13,117, 10,777, 11,142 | 10.4, 9.9, 10.0 |
| Aggregate p50, ms | 25,089, 25,431, 21,814 | 18.8, 18.3, 18.4 |
| Queries/s, of 30 | 8.9, 9.0, 9.6 | 30.7, 30.7, 30.6 |
| Failed queries | 23, 20, 21 | 0, 0, 0 |
| Commit p99 before the scans, ms | 20, 7.8, 22 | 6.3, 422, 6.2 |
| Commit p99 beside them, ms | 1,105, 1,147, 1,008 | 6.4, 5.6, 6.7 |

b7cfa4f is overloaded at this rate, so its latencies measure a queue, and their ratio is no speedup of one query. The 422 ms came
in the first 20 s interval after the load and the warm-up.
