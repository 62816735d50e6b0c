# Figures of release 0.1.0

These were the manual's figures at commit f88bc2b, before scheduling, placement, expressions and the storage cache were
redesigned. Unless a section says otherwise, all nodes and clients ran on one 32-vCPU AMD EPYC virtual machine on a shared host.

## Columnar scans

    build/venv/bin/python -m bench.scans queries clients cold tails hot-row \
        --loans 100000000 --payments 20000000 --set=shared_buffers=32GB

Each figure is from one run on a 32-vCPU machine that ran nothing else, on a shared host. The two scan nodes
and DuckDB 2.0.1 had the same 16 cores, and everything else the other 16. Loading took 159 s, and the cluster
held 12 to 13 GB of disk afterwards. `--dsn` runs all scenarios but `cold` on an existing cluster.

### The six queries

One client runs each query five times through SQL under 19,915 commits/s, alternated with DuckDB on a static
in-memory copy. DuckDB's copy is then advanced to each answer's snapshot, and all 60 answers were equal.

| Median, ms | Lakeshared | DuckDB | Speedup | CPU | DuckDB CPU | With the aggregate cache |
|---|---|---|---|---|---|---|
| `aging_by_region` | 96.3 | 330.9 | 3.4 | 1,414 | 4,968 | 95.2 |
| `collections_by_dealer` | 91.7 | 208.0 | 2.3 | 774 | 2,104 | 63.4 |
| `dealer_exposure` | 11.3 | 43.6 | 3.8 | 86 | 573 | 12.6 |
| `delinquency_by_dealer` | 35.3 | 156.6 | 4.4 | 400 | 2,267 | 10.8 |
| `monthly_collections` | 16.3 | 299.3 | 18.3 | 152 | 4,323 | 3.2 |
| `reconciliation` | 18.6 | 27.3 | 1.5 | 174 | 341 | 5.8 |
| Geometric mean | | | 3.91 | | | 2.0 times faster |

The scan nodes' CPU time includes ingest.

### The six queries

One client runs each query five times through SQL under 19,915 commits/s, alternated with DuckDB on a static
in-memory copy. DuckDB's copy is then advanced to each answer's snapshot, and all 60 answers were equal.

| Median, ms | Lakeshared | DuckDB | Speedup | CPU | DuckDB CPU | With the aggregate cache |
|---|---|---|---|---|---|---|
| `aging_by_region` | 96.3 | 330.9 | 3.4 | 1,414 | 4,968 | 95.2 |
| `collections_by_dealer` | 91.7 | 208.0 | 2.3 | 774 | 2,104 | 63.4 |
| `dealer_exposure` | 11.3 | 43.6 | 3.8 | 86 | 573 | 12.6 |
| `delinquency_by_dealer` | 35.3 | 156.6 | 4.4 | 400 | 2,267 | 10.8 |
| `monthly_collections` | 16.3 | 299.3 | 18.3 | 152 | 4,323 | 3.2 |
| `reconciliation` | 18.6 | 27.3 | 1.5 | 174 | 341 | 5.8 |
| Geometric mean | | | 3.91 | | | 2.0 times faster |

The scan nodes' CPU time includes ingest.

### Retail suite and planning

These figures are from earlier commits. `taskset -c 16-23 build/venv/bin/python -m bench.retail_suite` runs 10 BI queries on
2 million rows of 45 columns in 36 monthly partitions. On 8 cores, at a load average of 80 to 170 from other work, the geometric
mean was 0.44 of DuckDB's time (0.36 of its CPU time), and the worst ratio 1.56 (`best_products`). Before any tuning on that
suite, they were 0.56 (0.49) and 3.42.

`python -m bench.planning_time` times the planning of short statements, in microseconds:

| Statement | `lakeshared.columnar = off` | `auto` |
|---|---|---|
| The ledger's payment | 42 | 46 |
| Point read | 13 | 14 |
| Point join | 85 | 87 |
| Point read with a correlated subquery | 34 | 35 |

### 300 clients

Each has a warm session, 10 s of mean think time and varied parameters, for 60 s under 20,019 commits/s. The scan
nodes used 10.6 of their 16 cores and refused nothing. A sample of 36 answers was right.

| Class | Queries | p50, ms | p99, ms | Target for p99 |
|---|---|---|---|---|
| Aggregate | 773 | 73 | 706 | 1,000 |
| Selective | 849 | 14 | 69 | 50: missed |
| Large join | 166 | 187 | 649 | 10,000 |
| Freshness wait | | 3 | 27 | 20: missed |

In this run each scan node had 8 of the cores, as the command now arranges. In the other runs of this section
both had threads on all 16.

### Cold, and larger than memory

`delinquency_by_dealer` over 3.0 GiB of Parquet, from scan nodes with empty disks. DuckDB takes 402 ms on the same
files, read from the local page cache. The figures in parentheses are with `--store-latency-ms=0..0` instead of
30 to 100 ms. The scan nodes' local files were also in the page cache.

| Each scan node has | First scan, ms | Later scans, ms | Resident MiB |
|---|---|---|---|
| Enough memory | 1,483 (1,081) | 33 (32) | 992 |
| 190 MiB for tables | 1,581 (1,249) | 44 (36) | 932 |
| 190 MiB, and no disk | 2,297 (1,309) | 611 (199) | 2,683 |

### Tails and large transactions

The changes are updates of random loans, and nothing writes during the scans.

| Changes since the images | `delinquency_by_dealer`, ms | One day's loans, by zone maps, ms |
|---|---|---|
| None | 29.6 | 1.9 |
| 1.2 million | 30.4 | 2.0 |
| 30 million | 31.2 | 2.6 |
| And 5,000 different rows a minute, during the scans | 31.0 | 2.7 |
| And one row 5,000 times a minute, during the scans | 31.4 | 2.7 |

    build/venv/bin/python -m bench.scans bulk-update --set=shared_buffers=32GB --config=scan.table_memory_mib=512

One transaction updated 20 million loans in 95 s, without other writes, and the cluster held 23 GB of disk
afterwards. All 1,587 scans during and after it were exact. The longest freshness wait was 231 ms during the
update and 5 ms after its commit. A scan node's resident memory peaked at 1,373 MiB.

## One hour with hot rows

    build/venv/bin/python -m bench.soak --rate 3000

The write mix runs on 200,000 loans with 30 s of retention, old payments are purged, and a scan checks
the ledger every second. This run, from before WAL filtering and column eviction, had a 4-vCPU machine to itself and held 2,999 commits/s. The table has
the mean of each quarter hour, and for a role its largest node.

| Measure | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Objects | 134 | 158 | 167 | 177 |
| Object store, MiB | 115 | 113 | 104 | 99 |
| Log files | 12 | 13 | 12 | 12 |
| Unpublished changes, MiB | 6 | 13 | 14 | 16 |
| Log node memory / disk, MiB | 160 / 147 | 171 / 162 | 170 / 156 | 169 / 154 |
| Storage node memory / disk, MiB | 243 / 130 | 255 / 144 | 258 / 143 | 298 / 142 |
| Scan node memory, MiB | 169 | 190 | 191 | 195 |
| Writer memory / disk, MiB | 91 / 588 | 95 / 703 | 95 / 694 | 92 / 690 |

The command fails if the fourth quarter exceeds the second by more than 25% plus 20. None did, but the
object count (12%) and storage node memory (17%) were still rising.

## Engine kernels

    cargo run --release -p lakeshared-engine --example ledger 20000000 8 [QUERY]

The example runs plans on generated columns with 2% invisible rows, without the network or PostgreSQL.
These are medians of one round with 20 million rows and 8 threads, at a load average of 160 from other work.
[The journal](aggregate-cache.md) has the `cached_` variants.

| Query | Elapsed ms | CPU ns for each row |
|---|---|---|
| `delinquency_roofline`: one scalar loop written for that query | 18.9 | 3.4 |
| `delinquency_by_dealer` | 17.4 | 2.7 |
| `aging_by_region` | 26.3 | 7.5 |
| `dealer_exposure` | 2.7 | 0.6 |
| `monthly_collections` | 8.0 | 1.6 |
| `collections_by_dealer` | 26.3 | 4.6 |
| `reconciliation` | 8.6 | 1.4 |
| `other_range_filters`, like TPC-H query 6 | 5.6 | 1.4 |
| `other_pricing_summary`, like TPC-H query 1 | 26.8 | 6.8 |
| `other_distinct`: 12 million distinct integers | 90 | 22 |
| `other_many_groups`: 12 million groups of one key | 155 | 37 |
| `other_two_keys`: nearly every row a group | 326 | 84 |
| `other_division`: a sum of numeric quotients | 745 | 209 |

## Joins and scan node counts

    taskset -c 16-23 build/venv/bin/python -m bench.scan_scaling --loans 6000000

Each scan node has one thread and one of 8 cores, which PostgreSQL, the clients and other work also used
(load average about 100). There are no writes. All answers equalled the row path's.

| Scan nodes | Aggregates/s | CPU ms for each | `collections_by_dealer`, p50 ms | Its CPU ms | Empty scan, p50 ms |
|---|---|---|---|---|---|
| 2 | 61 | 32 | 25 | 39 | 0.9 |
| 4 | 103 | 37 | 22 | 54 | 1.9 |
| 8 | 160, 169 | 40, 42 | 21, 19 | 69, 67 | 2.6, 1.9 |

The p99 in ms of aggregates on 8 nodes, at a fixed 40% of the peak rate. No query failed.

| Run | All nodes | One killed | One paused |
|---|---|---|---|
| 1 | 35 | 41 | 425 |
| 2 | 28 | 27 | 51 |

A session whose coordinator is paused waits 400 ms once.

## Moving data

A 1.5 GiB data directory from `pgbench -i -s 100`, on a local cluster with default options. Each row is one
run on the machine above, at a load average of 40 to 125 from other work. CPU time and memory are the
command's own.

| Command | Elapsed | CPU | Peak memory |
|---|---|---|---|
| `local up --import`, until it takes queries | 7.4 s | 20 s | 1,265 MiB |
| `iceberg publish pgbench_accounts`: 10 million rows in images, 12 KiB added | 2.4 s | 0.6 s | 58 MiB |
| The same after `pgbench -N -c 8 -t 12500`: 38,113 tail rows, 0.8 MiB added | 8.9 s | 2.8 s | 188 MiB |
| The same with `--text-column bid`: every row copied, 45 MiB added | 33 s | 18 s | 163 MiB |
| `verify --objects-only` | 5.4 s | 5.6 s | 944 MiB |
| `verify` | 36 s | 6.9 s | 930 MiB |
| `local up --restore`, until it takes queries | 13 s | 22 s | 1,458 MiB |

## Separate machines

Every node had its own AMD EPYC virtual machine with 4 GiB of memory a core: 8 cores each for the writer
(22 GB of `shared_buffers`), the reader, the test store and the clients, and 4 cores each for 3 log, 8 storage
and 16 scan nodes. There were 16 shards, and `retention` was 15 s. **The network was a tunnel that used the
nodes' cores**, with round trips of 1 to 3 ms and 35 to 240 MB/s for a connection, and some machines lost up
to half of their CPU time to other tenants. The ledger had 300 million loans and 50 million payments, 60 GB
in all. Loading wrote 60 to 145 MB of WAL a second.

    build/venv/bin/python -m bench.scale_out clients --cluster cluster.toml --write-clients 384

300 clients scan through the reader with 10 s of think time, while writes run in a closed loop. Most commits
read a page from storage, and the writer's cores were about 75% busy. Scan nodes and the reader ran commit
67ff862, and the other nodes 6fe5966.

| p50 / p99 in ms | Commits/s | Aggregate | Selective | Large join | Freshness wait |
|---|---|---|---|---|---|
| 10% large joins, run 1 | 10,900 | 126 / 1,822 | 61 / 367 | 667 / 2,483 | 1.8 / 63 |
| Run 2 | 11,400 | 176 / 4,081 | 67 / 574 | 869 / 5,357 | 2.2 / 90 |
| Run 2 with `--aggregate-cache on` | 11,200 | 200 / 1,846 | 75 / 375 | 1,097 / 2,620 | 4.4 / 89 |
| `--classes aggregate selective --clients 270`, first 40 s | 10,700 | 90 / 288 | 49 / 172 | | |

**With large joins, the aggregates' p99 is above 1 s.** The 64 cores are then about half busy, and bursts
of arrivals saturate the slower machines for seconds. No scan failed. Every two seconds a checker commits a
payment, expects it in a scan on the reader, and reconciles the whole ledger; no check failed in any run.
The clients' own answers are not checked. Under 2,000 commits a second, `compare --queries aging_by_region
monthly_collections` found both equal to the page path in one snapshot.

### Node counts

Three runs each, without writes, on the same ledger after `remove-nodes`, at commit e58a91f. Scans are
`clients --classes aggregate --think-seconds 0 --write-clients 0` with three clients a node. Page reads are
random within 2 GiB of warm pages, from the `read_throughput` example of `lakeshared-storage-client` on 8 or 16 hosts.

| Nodes | 2 | 4 | 8 | 16 | Of linear, by medians |
|---|---|---|---|---|---|
| Scans/s | 6.1, 5.4, 6.4 | 10.5, 10.2, 10.8 | 21.4, 21.8, 20.9 | 40.8, 33.8, 37.3 | 77% |
| Thousand page reads/s | 38, 39, 38 | | 144, 128, 142 | | 93% |

Single-row inserts at about 4,500 a second had a p50 / p99 of 2.4 / 5.8, 2.6 / 5.5 and 2.3 / 5.0 ms with 32
subscriptions to the log, and 3.0 / 25.2, 2.6 / 6.0 and 2.6 / 5.0 ms with 65.

### Losing and adding nodes

A scan node was cut off and powered down for 40 s under the load above. No scan failed in either run.
With one shard a node, one other node takes all of its work; see [sizing](../docs/sizing.md).

| p99 in ms, one run each | Before | Without the node | The 40 s after its return |
|---|---|---|---|
| Aggregate, without large joins | 288 | 871 | 573 |
| Selective, without large joins | 172 | 485 | 325 |
| Aggregate, with large joins (commit 3cbfb05) | 2,116 | 39,718 | 5,080 |

`add-nodes` for a scan node took 29 s under that load, without an error.

| Start from an empty disk | Seconds |
|---|---|
| Writer, until it assigns a transaction ID | 2.4 |
| Reader, until its first point read | 1.9 |
| Log node, until it is verified, with little retained WAL | 1.5 |
| Scan node under load, until it has loaded its two shards | 17 and 18 |
| Storage node under load, until it is healthy; the other followers were warm, and commits fell by at most 12% | 2.4 |
| All 8 storage nodes with cold caches, until commits are back at 8,000/s; 157/s in the first 40 s | About 80 |

### Zones

Each log node had its own zone, and the writer shared one of them. One client's commit took 4.2, 3.5 and
3.4 ms at round trips of 1.3 and 2.3 ms to the other zones, and 11.0, 10.5 and 10.7 ms at 9.1 and 9.7 ms: 0.9 ms
more for each millisecond, so one round trip.

During `bench.scale_out durability --write-clients 32`, one zone was cut off, lost its unsynced writes and
returned. Then the writer's zone was lost in the same way. None of 151,646 acknowledged commits was missing.
A standby was ready 3.6 s after the cut, and the clients, with their own timeouts, paused for 8.2 s.

### Many nodes on one machine

    build/venv/bin/python -m bench.scale_out clients compare --loans 1000000 --payments 1000000 \
        --seconds 30 --rate 1000 --write-clients 16 --clients 30 \
        --log-nodes=5 --storage-nodes=16 --scan-nodes=64 --set=shared_buffers=512MB \
        --config=shard_map.shard_count=32 --config=shard_map.blocks_per_stripe=128 --config=scan.worker_threads=1

On one 8-core machine, no scan or check failed, and all six queries equalled the page path under writes. The
machine is overloaded, so scans had a p99 of 7.6 s.
