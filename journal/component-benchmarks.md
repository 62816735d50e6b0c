# Benchmarks of components

These were the manual's figures before it was limited to [one commit](../docs/benchmarks.md). All measure builds of format version 2 or earlier.

Unless a section says otherwise, all nodes and clients ran on one 32-vCPU AMD EPYC virtual machine with
128 GB of memory and one disk. **Its host was shared, and its speed changed by up to a factor of three
within minutes,** so contenders alternate and every run is shown. The cluster has three log nodes, two
storage nodes and two scan nodes, and its object store has 30 to 100 ms of latency and 1% faulty uploads.
The workload is the [ledger](../bench/ledger), with 80% payments and 20% state changes.

`bench/run` runs commits and scans together and checks the answers. Every two
seconds it commits a payment, expects it in a scan, and reconciles the ledger. At the end it compares all
six queries with the page path in one snapshot under load. `--help` lists its options.

## The analyst mix

    build/venv/bin/python -m bench.analyst_mix mix --cluster cluster.toml --rate 0 --write-clients 256 --timeout-seconds 30 --check none

300 clients with 10 s of think time run [49 templates](../bench/analyst_mix/templates) with drawn parameters through one reader, while the
writer commits as fast as it can. Twelve templates were held out from all tuning. The aggregate cache is off. The targets for the p99 are 50 ms for
selective queries, 1 s for aggregates, 10 s for joins and windows, and 20 ms for the freshness wait on the reader and the scan nodes together.

Each node had its own AMD EPYC virtual machine with 4 GiB of memory a core: 8 cores each for **8 scan nodes**, the writer, the reader and the clients,
4 each for 6 storage nodes, and 3 each for the store and 3 log nodes. There were 16 shards, `table_memory_mib` was 22000, and `total_query_memory_mib` 6000.
The network was a tunnel that used the nodes' cores and lost packets, so `net.ipv4.tcp_rto_min_us` was 10000. A statement without work took
3 to 4 ms, with a p99 of 7 to 14 ms. Each row is one run, and cells are p50 / p99 in ms. The last three rows of the loans ran about commit 4149ff4. The others ran
slightly earlier builds, without the newest held-out aggregate.

| 20 million loans, 300 million payments in monthly partitions | Commits/s | Selective | Aggregate | Join | Window | Freshness wait |
|---|---|---|---|---|---|---|
| 150 s, with the faults below | 13,300 | 26 / 92 | 39 / 115 | 149 / 548 | 115 / 521 | 8 / 25 |
| `--check duckdb`, 30 s, on a new reader | 10,900 | 42 / 132 | 53 / 216 | 188 / 673 | 144 / 713 | 12 / 81 |
| 900 clients, 35 s | 13,100 | 32 / 133 | 45 / 152 | 144 / 491 | 129 / 483 | 9 / 26 |
| 1,200 clients, 35 s | 14,100 | 33 / 151 | 49 / 177 | 157 / 553 | 134 / 494 | 9 / 24 |

| 300 million loans, 50 million payments | Commits/s | Selective | Aggregate | Join | Window | Freshness wait |
|---|---|---|---|---|---|---|
| 150 s, with the faults below | 11,400 | 30 / 135 | 104 / 605 | 242 / 872 | 228 / 977 | 7 / 22 |
| `--check duckdb`, 30 s, on a new reader and a cold writer | 6,300 | 35 / 147 | 103 / 472 | 265 / 888 | 223 / 1,077 | 11 / 105 |
| 450 clients, 35 s, while one node restarted | 11,300 | 41 / 183 | 170 / **1,314** | 285 / 797 | 288 / 1,099 | 8 / 27 |
| `table_memory_mib = 6000`, under half of what nodes otherwise hold, 50 s | 12,200 | 54 / 428 | 191 / **1,647** | 907 / 3,623 | 641 / 4,283 | 8 / 51 |
| 60 s, right after a restart of all nodes | 9,300 | 34 / 222 | 129 / 901 | 303 / 2,043 | 257 / 1,050 | 9 / 29 |
| `phases`, first ten minutes with analysts | 9,000 offered | 36 / 135 | 127 / 783 | 275 / 1,036 | 282 / 1,064 | 9 / 38 |
| `phases`, second ten minutes | 9,000 offered | 34 / 138 | 132 / 821 | 271 / 1,478 | 279 / 1,078 | 8 / 43 |

No query failed. **The targets for selective queries and for the freshness wait are missed on both ledgers.** `SELECT 1` on the reader alone took 8 / 25 ms
while the writer was saturated; [the journal](selective-latency.md#what-remains) has the breakdown. The other targets hold with 1,200 clients on the
payments, the most that were tried, and with 300 on the loans. With 300 clients, the two ledgers used 14 and 35 of the 64 scan cores.
The held-out aggregates alone had a p99 of 981 and 1,112 ms in the two long phases. On the loans, one wide column had [fewer copies](../docs/internals/distribution.md#copies-in-memory) in every run.

Every two seconds a checker commits a payment, expects it in a scan, and reconciles the ledger. No check failed in these runs.
The rows with `--check duckdb` also compared one answer of each template, computed under load, with DuckDB on a copy of the snapshot's pages. All 48 were equal on each ledger.

### Round trips of a payoff quote

With `round-trips` in place of `mix`, a session that has planned the query before runs it with no table or index page in the reader's buffers. One loan's
payments in 37 partitions took **5 sequential round trips to storage nodes** in each of nine runs, or 7 with those to the reader and to the writer. Planning took 1.3 ms.

### Commits beside the mix

    build/venv/bin/python -m bench.analyst_mix phases --cluster cluster.toml --rate 9000 --write-clients 384 --seconds 600 --timeout-seconds 30 --check none

One pgbench run on the 300 million loans spans four phases of ten minutes. The rate is about 80% of the writer's peak.

| Commit latency in ms | Without analysts | With 300 | Without | With 300 |
|---|---|---|---|---|
| p50 / p99 | 17.7 / 66 | 24.1 / 569 | 21.6 / 203 | 19.7 / 130 |

**This does not show a rise of at most 10%.** The two phases without analysts differ by a factor of three. The p99 of `SELECT 1` over the same path
moved between 19 and 44 ms from minute to minute, in both kinds of phase. The writer's CPU use was equal within 4% in all four.

### A failing scan node

With `--interval 30`, one scan node was stopped by a signal, resumed, stopped for 45 of every 50 ms, and killed. Cells are the p99 in ms of
selective queries, aggregates, joins and windows in 30 s. The cell in parentheses is from the run right after a restart, because the
[detection of slow nodes](scan-placement.md#routing-and-slow-nodes) changed after the first run on the loans.

| The node is | 300 million payments | 300 million loans |
|---|---|---|
| Healthy | 95; 141; 548; 555 | 130; 503; 729; 1,094 |
| Paused | 80; 120; 502; 521 | 175; 590; **1,691**; 1,118 |
| Resumed | 128; 102; 623; 527 | 114; 692; 872; 1,331 |
| Ten times slower | 85; 115; 524; 523 | (113; 710; 942; 994) |
| Killed | 92; 97; 487; 434 | 109; 495; 575; 811 |

A scan node that started from an empty disk under 900 clients had loaded and decoded the 300 million payments after 46 s. A reader answered its first point read 1.0 s
after its start. `add-nodes` for seven nodes that had already loaded their shards took 5 s under 30 clients, and failed no query.

### Scan throughput by node count

    build/venv/bin/python -m bench.analyst_mix mix mix mix --cluster cluster.toml --classes aggregate --skip-held-out \
        --think-seconds 0 --clients 48 --write-clients 32 --seconds 15 --check none

Each scan node had its own machine with 2 cores, and three clients. The ledger had 30 million loans and 10 million payments, under 2,000 commits a second, at commit cf6aef6.

| Scan nodes | 2 | 4 | 8 | 16 |
|---|---|---|---|---|
| Queries a second, in three runs | 22.9, 22.3, 24.1 | 46.4, 44.8, 47.0 | 88.7, 81.4, 84.3 | 153.9, 156.7, 149.5 |
| Of linear, by medians | | 101% | 92% | 84% |

## Commits

    sysctl vm.nr_hugepages=2300
    build/venv/bin/python -m bench.commits peak latency sustained node-failures \
        --loans 5000000 --shared-buffers 4GB --seconds 5 --minutes 1 --tmpfs-roles store

The 32-vCPU machine ran nothing else. All nodes but the object store shared its disk, and the build had no link-time optimization.
The peer is PostgreSQL 17.12 from the same build, in huge pages, with only a local fsync. The two alternate, and each run is shown.

| | Lakeshared | PostgreSQL | Median ratio |
|---|---|---|---|
| 128 clients, commits/s | 63,200; 62,900; 56,800 | 62,300; 59,700; 63,500 | **1.01**, for a target of 1.2 |
| Their p99 in ms | 4.4; 4.4; 5.0 | 4.9; 5.4; 5.1 | |
| With both [tuning settings](../docs/internals/writer.md#tuning), commits/s | 70,600; 71,300; 69,600 | 66,400; 66,900; 65,000 | 1.07 |
| Without them, while the host took 9 to 24% of the CPU time | 46,900; 30,900; 24,000 | 48,300; 42,700; 45,800 | 0.72 |
| With them, while it took 7 to 15% | 37,700; 38,700; 48,600 | 47,700; 52,200; 46,100 | 0.79 |
| One client, p50 in ms | 0.55; 0.58; 0.54 | 0.40; 0.43; 0.42 | 1.35 |
| [Order book](../bench/orders) (`orders --seconds 4`), where PostgreSQL also waits for one of two WAL receivers | 20,200; 20,000; 17,600 | 18,500; 16,200; 16,700 | 1.10 |

At the peak, a commit takes 211 µs of CPU time in the writer, against 214 µs in PostgreSQL. The log nodes add 38 µs, the storage nodes 18,
the scan nodes 15 and pgbench 57.

| Scenario, one run each | Result |
|---|---|
| `sustained`, 40,000/s for 60 s | p50 1.48 ms and p99 8.9 ms. The p99 of each 6 s lay between 4.4 and 23.6 ms, and storage lagged by at most 1.1 MiB |
| `node-failures`, a log node paused or killed | p99 of 5.3 and 5.7 ms in the next 10 s, and 13.8 and 12.9 ms in the worst second |
| The same for a storage node | 4.7 and 4.8 ms, and 12.9 and 15.0 ms |

On 20 million loans, with readers and scan nodes on 8 vCPUs of their own:

    build/venv/bin/python -m bench.commits scans --shared-buffers 12GB --clients 192 --minutes 0.4 \
        --rounds 4 --dedicate-cores --tmpfs-roles store storage scan reader writer \
        --set=lakeshared.batch_scheduling=on --set=lakeshared.private_huge_pages=on

| 40,000 commits/s | p50, ms | p99, ms | p99 of four alternating 24 s phases, ms |
|---|---|---|---|
| No scan clients | 1.03 | 6.43 | 4.8; 7.9; 6.8; 5.5 |
| 300 scan clients | 1.16 | 7.43 | 7.5; 7.6; 6.5; 7.9 |

**Scans raise the p99 by 16%, for a target of 10%.** The next three tables are of the earlier commit 965302a, without the tuning
settings and with all nodes on the log's disk:

    build/venv/bin/python -m bench.commits scans failover --shared-buffers 12GB --clients 192 \
        --minutes 0.5 --rounds 4 --seconds 6 --controls unrelated --dedicate-cores --tmpfs-roles store

| 40,000 commits/s, while 8 other vCPUs run | p99 of four 30 s phases, ms | Percent of CPU time that the host took |
|---|---|---|
| No scan clients | 157; 1,113; 2,601; 4.7 | 1.6; 0.6; 2.0; 0 |
| 300 scan clients | 1,205; 1,285; 42; 41 | 5.3; 5.6; 0; 0.1 |
| Processes that never contact the cluster | 1,902; 3,200; 55; 9.5 | 6.1; 5.3; 0; 0 |

In that configuration, any load on the other cores delays commits far more. So run readers and scan
nodes on their own machines. `bench.commits stalls` lists what a machine did during its slowest commits.

| Four failovers in a row | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Commits/s before | 75,500 | 75,800 | 75,600 | 75,400 |
| First commit, s | 2.7 | 2.7 | 2.7 | 2.7 |
| First second with 90% of that rate, for a target of 15 s | **25** | 10 | 12 | 10 |
| Percent of that rate in seconds 15 to 30 | 73 to 107 | 82 to 106 | 87 to 111 | 93 to 110 |

    build/venv/bin/python -m bench.commits bulk --loans 2000000 --shared-buffers 1GB --rate 5000 \
        --clients 32 --minutes 1.12 --tmpfs-roles store

| A `COPY` of 2 million rows beside 5,000 commits/s | p99 before, ms | p99 meanwhile, ms | Median ratio | `COPY`, s |
|---|---|---|---|---|
| Lakeshared, at a fixed 16 MB/s | 2.5; 2.2; 2.0 | 2.8; 3.3; 3.1 | 1.54 | 14.3 |
| PostgreSQL, six runs | 1.5 to 2.1 | 11.1 to 14.2 | 7.0 | 2.7 to 4.1 |

With a relay that adds 0, 2 and 4 ms to the round trip between the writer and each log node, release 0.1.0 had a p50 of 1.7,
3.5 and 5.5 ms at 2,000 commits/s. So a commit costs one round trip.

    build/venv/bin/python -m bench.bulk_operations

| 2 million rows, seconds | Lakeshared | PostgreSQL | Median ratio |
|---|---|---|---|
| `COPY` | 2.65; 2.56; 2.63 | 2.95; 2.86; 2.87 | 0.90 |
| `CREATE INDEX` | 0.50; 0.49; 0.53 | 0.42; 0.41; 0.43 | 1.21 |
| `VACUUM` of 10% dead rows | 0.31; 0.30; 0.28 | 0.24; 0.25; 0.25 | 1.20 |
| `VACUUM` of 0.5% dead rows | 0.21; 0.20; 0.20 | 0.17; 0.17; 0.18 | 1.19 |
| First page scan | 0.17; 0.23; 0.20 | 0.11; 0.11; 0.11 | **1.85**, for a target of 1.5 |
| Second page scan | 0.16; 0.20; 0.21 | 0.08; 0.08; 0.08 | **2.56** |

## Pages

One 32-vCPU AMD EPYC virtual machine runs all nodes and 128 clients. The ledger has 5 million loans (1,001 MiB), with
`shared_buffers` at 5% of that, 16 shards on 4 storage nodes, and an object store with 30 to 100 ms of latency. The kernel
holds the disk caches in memory. Each figure is one run of 8 s, after 5 s of warm-up. The ratios refer to the initial size, although the
ledger grew by about 2 million transactions; the command now uses the current size. The rows of release 0.1 are medians of three runs of 3 s, made at another time.

    build/venv/bin/python -m bench.storage curve readers --ratios 4 1 0.5 0.25 0.1 \
        --loans 5000000 --seconds 8 --warm-up-seconds 5 --rate 12000

| Disk caches / data | Uniform keys, commits/s | Skewed keys, commits/s | Storage CPU per commit, uniform | Downloads per commit, uniform / skewed |
|---|---|---|---|---|
| 4, release 0.1 | 30,500 | 35,700 | 0.20 ms | 0 |
| 0.5, release 0.1 | 600 | 16,000 | 38 ms | 0.18, uniform |
| 4 | 24,800 | 38,200 | 0.27 ms | 0 / 0 |
| 1 | 28,000 | 30,900 | 0.37 ms | 0 / 0 |
| 0.5 | 24,500 | 24,600 | 0.49 ms | 0.016 / 0.034 |
| 0.25 | 1,970 | 18,200 | 2.3 ms | 3.6 / 0.14 |
| 0.1 | 970 | 6,010 | 3.2 ms | 6.0 / 0.75 |

**At 0.5, skewed keys keep 64% of their rate where the target is 70%, and some reads wait for the object store. Below that, uniform keys have a
[cliff](storage-cache.md#small-caches).** Eight reader sessions that scan pages raised the p99 of the writer's point reads from 1.73 to 1.91 ms.

    build/venv/bin/python -m bench.page_reads --loans 5000000 --seconds 5

| Two storage nodes with ample caches | `shared_buffers = 128MB` | The ledger in shared buffers | Median ratio |
|---|---|---|---|
| Commits/s | 36,300; 38,800; 39,900 | 64,800; 61,600; 62,900 | 0.63 |

A random page read takes 150 to 170 µs at the median on the idle cluster. The mean is **275 µs** at 15,000 commits/s, and **460 to 520 µs** at the peak,
for a target of 200 µs.

    build/venv/bin/python -m bench.storage faults --loans 3000000 --seconds 5 --rate 4000 --clients 64

All nodes and clients share an idle 8-core AMD EPYC virtual machine, which this rate keeps about 90% busy. Its peak is 7,100 to 7,700 commits/s. Three runs alternated with commit de66456.

| Storage node is | Commit p99, ms | Point read p99, ms | Commit p99 at de66456 |
|---|---|---|---|
| Undisturbed | 31; 9; 21 | 20; 6; 14 | 64; 20; 10 |
| Killed | 48; 20; 17 | 19; 13; 12 | 57; 61; 14 |
| Restarted | **51**; 21; 24 | 31; 15; 15 | 59; 379; 58 |
| Paused | **410; 96; 97** | **81**; 39; 25 | 75; 335; 62 |
| Added | **140**; 28; 38 | 38; 15; 19 | 109; 405; 182 |
| Removed | **55**; 28; **88** | 27; 23; 29 | 320; 391; 46 |

**Bold figures miss the target of 50 ms.** In seconds 12 to 15 after a restart of the whole cluster, throughput was 91%, **85%** and 117% of what it had been.

The next two tables are from an idle 8-core AMD EPYC virtual machine. The first is one run of
`bench.storage shards --loans 1000000 --seconds 20 --clients 32 --rate 2000`. Storage nodes have a thread for each client. Release 0.1 ran on a
busy machine, and its threads were counted without clients.

| 16 / 256 shards | Now | Release 0.1 |
|---|---|---|
| Commit p50, ms | 3.44 / 3.50 | |
| Commit p99, ms | 11.0 / 12.0 | |
| Log nodes, cores | 1.04 / 1.01 | 0.65 / 1.96 |
| Log nodes, mean threads | 51 / 52 (at most 71 / 96) | 87 / 807 |
| Storage nodes, mean threads | 276 / 298 (at most 288 / 341) | 138 / 1,100 |
| Scan node, threads | 68 / 68 | 154 / 1,354 |
| Manifest GETs a second | 3 / 33 | 64 / 1,004 |

    cargo run --release -p lakeshared-lake --example measure_writeback -- /tmp 3600

| Syncs of 8 KiB, as a log node makes them, beside | Slowest sync, ms |
|---|---|
| Nothing | 2.9; 2.5; 2.2 |
| 3.6 GB of cache writes and evictions | 5.3; 6.1; 5.7 |
| 3.6 GB of buffered writes, written back at once | 209; 511; 451 |

`pytest -rP tests/test_wal_volume.py` inserts 40,000 rows into a table with one index, and divides the WAL by that of
stock PostgreSQL with `full_page_writes = off`.

| Index | B-tree | Hash | GiST | GIN | GIN, `fastupdate = off` | SP-GiST, points | SP-GiST, text | BRIN |
|---|---|---|---|---|---|---|---|---|
| Now | 1.00 | 1.38 | 1.49 | 1.67 | 1.03 | 1.34 | 1.26 | 1.00 |
| Release 0.1 | 1.00 | 36 | 19 | 1.67 | 22 | 24 | 22 | 1.02 |

## A large ledger on separate machines

    build/venv/bin/python -m bench.storage.deployed cluster.toml --keys uniform

The ledger has 950 million loans and 20 million payments: 151 GB of tables and 37 GB of indexes, in 32 shards. It was loaded with the loans' key in place, and the loans
were never vacuumed. Each node had its own AMD EPYC virtual machine with 4 GiB a core: 8 cores each for the writer (7 GB of `shared_buffers`) and the clients, and
3 or 4 for each of 3 log and 8 storage nodes. SeaweedFS ran on ten more. The code is commit eb0375e, at optimization level 2.
**The writer's network, a tunnel that used its cores, limited every rate, and its speed changed by a factor of two within minutes.** Each figure is from one run.

| Disk caches / data, 256 clients | Uniform keys, commits/s | Skewed keys, commits/s | Reads a second that waited for the object store, uniform / skewed |
|---|---|---|---|
| 0.94, the most that the disks allowed | 7,200 | 11,000 | Not recorded / 0 |
| 0.5 | 5,800 | 7,950 | 0 / 0 |
| 0.25 | 500 | 8,200 | 690 / Below 2 |
| 0.1 | 140 | 4,400 and rising | 260 / 410 |

The caches were still refilling in the last row, and with uniform keys at 0.25. At 0.5, the closed loop had a p99 of 73 and 60 ms without any fault, so
faults were injected at about half of those rates, with `--clients 128 --rate`. Cells are the p99 in ms of commits / point reads in the worst 10 s.

| Storage node is | Uniform keys, 3,000/s | Skewed keys, 4,000/s, two nodes in turn |
|---|---|---|
| Undisturbed, best and worst | 18 / 13 to **113 / 56** | 39 / 31 to **100** / 40 |
| Killed | **76** / 44 | **78** / 36; 36 / 30 |
| Restarted | 44 / 33 | 22 / 28; **171** / 42 |
| Paused and resumed | 46 / 39 | 33 / 30; 24 / 27 |
| Added, in 74 s | 48 / 43 | |
| Removed, in 55 s | **57** / 39 | |
| Killed, and restarted with an empty disk | 44 / 38 | |

After a restart of the whole cluster, uniform keys were at 98% of their rate in seconds 10 to 15. **Skewed keys were at 77% then**, and passed 90% after 25 s
(with the prewarming of commit 464077a and caches of 0.25, as a share of the rate after 45 s).

After all of these faults, a columnar scan found that the balances of the 950 million loans had fallen by exactly the sum of the 7,167,654 new payments.

| Start from an empty disk | Seconds |
|---|---|
| Writer, until its first commit, once the old lease has expired | 1.0 |
| Log node under load, until it is healthy and current, with 30 s of `retention` | 2.0 |
| Storage node under load, until it is current | 1.0 |
| The same, until it has cached its 9 GB | 70 |

### Node counts and zones

These ran at commit c1e9d5a on 5 million loans, with 2 cores for each storage node, and 3 for each other node.

| Storage nodes | Thousand random page reads a second, from the `read_throughput` example on 8 hosts | Of linear, by medians |
|---|---|---|
| 2 | 28.2; 29.3; 30.0 | |
| 8 | 89.1; 95.7; 101.8 | 82% |

| Single-row inserts by pgbench | p50, ms | p99, ms |
|---|---|---|
| 16 clients, 10 connections to the log nodes | 5.5; 7.7; 6.3 | 10.3; 15.2; 13.1 |
| Alternately with 32 scan nodes, 146 connections | 6.9; 7.5; 7.3 | 13.4; 15.2; 14.0 |
| One client, and 1.8 ms of round trip to the nearer of the other two zones | 5.4; 5.6; 5.8 | 9.0; 8.9; 10.4 |
| The same with 12.5 ms | 15.3; 15.5; 15.8 | 17.2; 18.1; 18.6 |

The subscribers raise the median p50 by 15%, which is within the range of the runs without them. A commit costs one round trip between zones.
During `bench.scale_out durability --write-clients 32`, one zone lost power with its unsynced writes, and returned. Then the writer's zone was cut off
and lost power. None of 169,026 acknowledged commits was missing, and the clients paused for at most 6.3 s.

### The metadata of 2 TB

    build/venv/bin/python -m bench.large_metadata

One run on an idle 8-core machine, with **synthetic** data: 64 shards, 65,536 nearly empty stripes, 64 log files a shard, and the status of 190 million transactions.
A manifest has 617 KiB. The four storage nodes together had at most 3.2 GiB of memory after each phase, the log nodes 0.9 and the scan node 1.9.

| Operation | Time |
|---|---|
| Start of all storage nodes from empty disks | 2.4 s |
| Start of the writer | 0.2 s |
| A change of half of the stripes, and a publication of every shard | 1.3 s |
| Garbage collection, and the idle time after it | 1.1 and 0.9 storage cores |
| A query that skips every segment, on one scan node | 38 ms; the first takes 7.1 s |

## Analytic queries

    options="--runs 3 --retention=10s --config=storage.background_threads=8 --set=shared_buffers=24GB"
    taskset -c 8-23 build/venv/bin/python -m bench.ledger_suite --loans 20000000 --payments 100000000 --timeout 30 $options

The command ran once, at commit 1e55a76, on a 32-vCPU AMD EPYC virtual machine with 128 GB of memory that ran nothing else.
Queries run through SQL in `auto` mode with the aggregate cache off, alternately with in-memory DuckDB 2.0.1. Two scan nodes,
the PostgreSQL backend and DuckDB share 16 cores. Elapsed times include planning, and are medians of three runs after one
warm-up. CPU times are means, and include the scan nodes' background work. All compared answers were equal.

| Time divided by DuckDB's | Geometric mean | Target | Worst query | Target | Geometric mean of CPU time |
|---|---|---|---|---|---|
| Ledger suite, 37 queries | 0.32 | 0.5 | 1.16 (`loan_age`) | 1.5 | 0.25 |

### Ledger suite

The queries run on a reader with 2,000 commits/s offered, while DuckDB's copy is static. After a query's timed runs, the
writes pause, DuckDB receives them, and one answer is compared.

| [Operators](../bench/ledger/operators.sql) | ms | DuckDB, ms | Ratio |
|---|---|---|---|
| `latest_payment` | 2,673.7 | 5,008.9 | 0.53 |
| `running_total` | 142.1 | 737.7 | 0.19 |
| `rank_within_dealer` | 52.6 | 415.8 | 0.13 |
| `roll_rates` | 209.5 | 1,069.8 | 0.20 |
| `percentiles` | 181.1 | 287.7 | 0.63 |
| `union_of_periods` | 101.6 | 401.5 | 0.25 |
| `count_distinct` | 372.5 | 2,040.2 | 0.18 |
| `anti_join` | 42.9 | 554.0 | 0.08 |
| `date_spine` | 111.9 | 1,142.4 | 0.10 |
| `cte_used_twice` | 152.4 | 852.7 | 0.18 |
| `moving_average` | 1,972.4 | 3,972.0 | 0.50 |
| `deciles` | 154.3 | 341.0 | 0.45 |
| `distinct_on` | 1,904.6 | 6,913.5 | 0.28 |
| `lapsed_loans` | 152.1 | 478.5 | 0.32 |
| `paying_delinquents` | 126.0 | 175.1 | 0.72 |
| `watch_list` | 85.5 | 191.6 | 0.45 |
| `lateral_top_n` | 535.8 | 791.8 | 0.68 |
| `lateral_aggregate` | 148.3 | 588.5 | 0.25 |

The expressions ran again at commit 232a58f, built without link-time optimization, on a host whose other tenants delayed the
vCPUs by 2.5%. A time limit ended that run before the operators. Their geometric mean is 0.38, and all answers were equal.

| [Expressions](../bench/ledger/expressions.sql) | ms | DuckDB, ms | Ratio | CPU ns a row, for decimal expressions |
|---|---|---|---|---|
| `plain_sum` | 11.5 | 18.0 | 0.64 | **30.0** |
| `capped_balance` | 20.1 | 35.1 | 0.57 | 9.5 |
| `monthly_interest` | 20.9 | 33.1 | 0.63 | 11.7 |
| `daily_interest` | 16.2 | 78.7 | 0.21 | 9.3 |
| `average_ratio` | 42.4 | 43.1 | 0.98 | **25.9** |
| `ratio_filter` | 12.3 | 29.0 | 0.42 | 6.5 |
| `float_cast` | 19.3 | 26.6 | 0.73 | 10.5 |
| `balance_bands` | 17.6 | 33.0 | 0.53 | 7.2 |
| `mixed_scales` | 32.5 | 64.1 | 0.51 | **50.7** |
| `formatted_month` | 41.5 | 1,534.8 | 0.03 | |
| `median` | 73.8 | 118.9 | 0.62 | |
| `toasted_text` | 31.7 | 151.5 | 0.21 | |
| `correlation` | 39.5 | 35.8 | 1.10 | |
| `compound_rate` | 36.2 | 61.3 | 0.59 | |
| `loan_age` | 67.7 | 109.7 | 0.62 | |
| `date_bins` | 63.2 | 4,967.3 | 0.01 | |
| `concatenated_key` | 40.5 | 94.0 | 0.43 | |
| `percentile_array` | 84.1 | 136.6 | 0.62 | |
| `range_buckets` | 21.3 | 43.7 | 0.49 | |

**`average_ratio` misses the target of 15 CPU ns a row.** The CPU times of `plain_sum` and `mixed_scales` exceed 16 cores times their
median elapsed times, so they include a slow run or other work on the scan nodes. That was not profiled.

### Business arithmetic

    taskset -c 8-23 build/venv/bin/python -m bench.arithmetic --loans 20000000 --readers=0 $options

CPU nanoseconds a row for [44 formulas](../bench/ledger/arithmetic.sql), as medians of three without writes, with the machine and build of the
expressions above. The kernels were tuned on these formulas. Every answer on a sample equals PostgreSQL's. **35 miss the target of 15:** exact
quotients and powers are [bound by vector instructions](decimal-vectors.md#limbs).

| Formula | ns | Formula | ns | Formula | ns | Formula | ns |
|---|---|---|---|---|---|---|---|
| `rounded_payment` | **102.5** | `root_exposure` | **41.9** | `quotient_key` | **24.3** | `ratio_bands` | **16.9** |
| `level_payment` | **98.5** | `ratio_of_ratios` | **41.4** | `chained_division` | **24.0** | `average_ratio` | **16.5** |
| `present_value` | **98.2** | `capped_fee` | **40.4** | `vintage_yield` | **23.6** | `guarded_ratio` | 14.7 |
| `geometric_mean` | **94.6** | `float_payment` | **40.0** | `accrued_interest` | **23.2** | `weighted_age` | 9.0 |
| `median_ratio` | **79.4** | `ratio_deviation` | **36.6** | `expected_loss` | **22.8** | `excess_spread` | 7.1 |
| `distinct_quotients` | **75.3** | `concentration_index` | **36.6** | `top_ratios` | **20.6** | `monthly_interest` | 7.0 |
| `compounded_arrears` | **68.9** | `years_since_origination` | **36.1** | `ratio_range` | **20.1** | `percent_repaid` | 6.4 |
| `weighted_variance` | **58.3** | `percent_complement` | **35.5** | `defaulted_ratio` | **19.9** | `weighted_rate` | 4.3 |
| `effective_rate` | **55.6** | `percent_bands` | **34.0** | `quarter_point_rates` | **19.2** | `months_on_book` | 4.2 |
| `continuous_discount` | **50.1** | `product_of_ratios` | **25.5** | `tiered_reserve` | **18.5** | `delinquent_share` | 3.7 |
| `discounted_month` | **42.9** | `round_amounts` | **24.7** | `absolute_deviation` | **17.8** | `plain_sum` | 3.4 |

### Built-in functions

    build/venv/bin/python -m bench.function_sweep --rows 100000 --readers=0 --scan-nodes=1

One run at commit 1cc684a, without writes, on an 8-vCPU AMD EPYC virtual machine that ran nothing else. The sweep calls each
immutable or stable function and aggregate of common types in `pg_proc`, mostly on values that do not repeat. Of 1,099,
**1,043 run on the scan nodes' cores**, with a median of 206 CPU ns a row and a p90 of 767. An integer addition shows 25, which is the
query's fixed cost at this size. The sweep found no valid arguments for 85 more.

| CPU ns a row | Up to 30 | To 100 | To 1,000 | More |
|---|---|---|---|---|
| Functions on scan nodes | 198 | 145 | 629 | 71 |

The slowest are XML parsing (2,946), `gcd` and `lcm` of `numeric` (2,743), `normalize` (2,165), ordered `string_agg` (2,098) and `sha512` (1,946).
These 56 run in the backend, on one core:

| Functions | Count | CPU ns a row |
|---|---|---|
| Text search with the default configuration: `text @@ text`, `to_tsvector`, `*to_tsquery` | 8 | 370 to 3,060 |
| Catalog and server state: `pg_*`, `to_reg*`, `current_schemas`, `oid` | 32 | 78 to 986 |
| Hypothetical-set `rank`, `dense_rank`, `percent_rank` and `cume_dist` | 4 | 455 to 495 |
| `percentile_cont` of intervals. That of `extract(epoch FROM ...)` runs on scan nodes | 2 | 473 to 488 |
| Binary output of text, JSON and arrays (`*send`) | 8 | 147 to 405 |
| `min` and `max` of arrays | 2 | 250 to 283 |

### TPC-H and retail

    options="--runs 3 --reader --log-nodes=1 --retention=10s --config=storage.background_threads=8
        --set=maintenance_work_mem=2GB --set=max_parallel_maintenance_workers=7"
    taskset -c 8-23 build/venv/bin/python -m bench.tpch --scale-factor 10 --rates 0 2000 --set=shared_buffers=24GB $options
    taskset -c 8-23 build/venv/bin/python -m bench.retail_suite --scale-factor 5 --rates 0 1000 --set=shared_buffers=8GB $options

Each command ran once on the same kind of machine, at commit 512f223, without link-time optimization. The queries run on a reader, and every
answer equalled DuckDB's. The writes create row versions with unchanged values, and use the same 16 cores during both systems' queries.
[Retail](../bench/retail) has 10 million wide rows in 36 monthly partitions. It prompted two planner changes when it was written, and has guided no tuning since.

| Time divided by DuckDB's | Commits/s | Geometric mean | Target | Worst query | Target | Geometric mean of CPU time |
|---|---|---|---|---|---|---|
| TPC-H, scale factor 10 | 1,958 | 0.46 | **0.4: missed** | 1.82 (Q18) | **1.5: missed** | 0.32 |
| The same, right after the load | 0 | 0.55 | | 3.92 (Q3) | | 0.53 |
| Retail | 561 | 0.39 | 1 | 1.26 (`damaged_orders`) | 3 | 0.22 |
| The same | 0 | 0.33 | | 0.91 (`damaged_orders`) | | 0.23 |

Q18's cause has [a fix](tpch-operators.md#what-failed) that this run predates. The TPC-H pass without writes started while
the scan nodes' columns were still cold; the command now runs every query once beforehand.

With writes:

| Query | ms | DuckDB, ms | Ratio | Query | ms | DuckDB, ms | Ratio |
|---|---|---|---|---|---|---|---|
| Q1 | 43.9 | 242.4 | 0.18 | Q12 | 28.7 | 91.3 | 0.31 |
| Q2 | 26.5 | 38.2 | 0.69 | Q13 | 96.9 | 240.5 | 0.40 |
| Q3 | 59.8 | 117.5 | 0.51 | Q14 | 25.1 | 74.6 | 0.34 |
| Q4 | 35.7 | 104.3 | 0.34 | Q15 | 33.8 | 62.1 | 0.54 |
| Q5 | 47.7 | 114.4 | 0.42 | Q16 | 88.8 | 117.3 | 0.76 |
| Q6 | 14.8 | 36.8 | 0.40 | Q17 | 40.4 | 83.8 | 0.48 |
| Q7 | 46.4 | 109.5 | 0.42 | Q18 | 505.7 | 278.1 | **1.82** |
| Q8 | 54.8 | 116.2 | 0.47 | Q19 | 19.9 | 114.9 | 0.17 |
| Q9 | 110.8 | 318.3 | 0.35 | Q20 | 53.8 | 72.6 | 0.74 |
| Q10 | 48.4 | 276.5 | 0.17 | Q21 | 133.0 | 209.7 | 0.63 |
| Q11 | 21.5 | 19.9 | 1.08 | Q22 | 60.7 | 86.4 | 0.70 |

| Query | ms | DuckDB, ms | Ratio | Query | ms | DuckDB, ms | Ratio |
|---|---|---|---|---|---|---|---|
| `monthly_revenue` | 20.7 | 249.9 | 0.08 | `campaign_performance` | 42.1 | 74.9 | 0.56 |
| `regional_subtotals` | 20.2 | 31.2 | 0.65 | `delivery_times` | 94.2 | 158.9 | 0.59 |
| `top_customers` | 76.4 | 178.9 | 0.43 | `best_products` | 29.4 | 50.8 | 0.58 |
| `weekly_active_customers` | 25.9 | 225.9 | 0.11 | `lapsed_customers` | 36.2 | 124.8 | 0.29 |
| `cohort_retention` | 227.4 | 558.1 | 0.41 | `damaged_orders` | 36.1 | 28.7 | 1.26 |

### Plan choice

```sh
build/venv/bin/python -m bench.plan_choice --runs 2 --seed 11    # and the seeds 12 and 13
```

It generates queries with and without `LIMIT`, over skewed keys and stale statistics. They run on a reader, on 400,000 accounts and
1.6 million entries, while one client updates rows. On an idle 32-core AMD EPYC, built without LTO, **none of 840 queries** took more
than twice the better of `off` and `prefer`, plus 50 ms, in `auto`. These seeds guided no change, but share their 14 shapes with those that did.

On 100 million entries (`--accounts 25000000 --queries 140 --runs 1 --seed 21 --set=shared_buffers=20GB`, at commit a2d5190), **4 of 140 queries
missed.** Three took 253 to 289 ms in `auto` and 60 to 109 ms in `prefer`. A self-join of a materialized CTE with about 25 million groups
exceeded the 5 s timeout in every mode. The next table is of the smaller size.

| Query whose row plan can be far slower than estimated | Milliseconds in `auto`, for each seed |
|---|---|
| A reconciliation with `LIMIT 5` | 79, 111, 103 |
| A join above a CTE with a low estimate | 48, 66, 67 |
| A join above a set operation | 33, 45, 56 |
| A small table in a correlated subquery, for 239 rows | 13, 16, 15 |
| `<= ALL` on 400,000 and 40,000 rows | 5, 8, 7 |
| `EXISTS` with `=` and `<>`, where half of the rows share a key | 40, 55, 56 |

Larger tables are unmeasured. On an overloaded machine, [some queries exceed the bound](plan-choice.md#columnar-plans-where-pages-are-faster).

## Scans under writes

    build/venv/bin/python -m bench.scans queries tails hot-row --seconds 20 \
        --loans 100000000 --payments 20000000 --set=shared_buffers=32GB

One run at commit de66456, without link-time optimization, on a 32-vCPU AMD EPYC virtual machine that ran nothing else. Two scan nodes and
in-memory DuckDB share 16 cores. Times are medians of five under 19,968 commits/s, while DuckDB's copy is static. All 76 checked answers were right.

| Query | ms | DuckDB, ms | Speedup |
|---|---|---|---|
| `aging_by_region` | 162.4 | 385.2 | 2.4 |
| `collections_by_dealer` | 88.7 | 229.4 | 2.6 |
| `dealer_exposure` | 23.2 | 63.2 | 2.7 |
| `delinquency_by_dealer` | 60.2 | 197.3 | 3.3 |
| `monthly_collections` | 14.4 | 345.8 | 24.1 |
| `reconciliation` | 34.6 | 34.1 | **0.99** |
| Geometric mean | | | 3.3 |

| Changes since the images | `delinquency_by_dealer`, ms | A query that zone maps prune, ms |
|---|---|---|
| None | 42.0 | 2.1 |
| 1.2 million | 45.2 | 2.6 |
| 30 million | 45.8 | 3.3 |
| And 5,000 different rows a minute | 44.5 | 3.2 |
| And one row 5,000 times a minute | 45.7 | 3.2 |

    build/venv/bin/python -m bench.scans bulk-update --loans 12000000 --payments 100000 \
        --set=shared_buffers=32GB --config=scan.table_memory_mib=512

One transaction updated 12 million loans in 53 s. All 978 scans during and after it were exact. The longest freshness wait was 53 ms, and a scan
node's resident memory peaked at 932 MiB. Larger tables are unmeasured.

## Contention

    build/venv/bin/python -m bench.contention overload runaways shares memory cursors --seconds 15

Two runs on the machine of the previous section. One scan node with 8 cores, 1 GiB for tables and 2 GiB for queries serves 6 million loans,
with 2,000 commits/s offered. A heavy query takes 1.1 s alone, and spills. Each cell has the first run, and then the second.
The first preceded the concurrency limit, the purging of free memory and the writer's rank for grants. The second is commit a2d5190, and **its vCPUs
waited for the host for 12% of their CPU time,** against 0.3% in the first.

| Beside 27.6 short queries a second | Short p99, ms | Their freshness wait, p99 in ms | Heavy queries completed a second |
|---|---|---|---|
| No other queries | 6.0; 5.2 | 0.8; 0.5 | |
| Three sessions of heavy queries in a closed loop | 12.6; **17.8** | 2.7; 1.8 | 1.07; 1.20 |
| 3.9 and 4.3 heavy queries offered a second | 15.5; **21.9** | 4.2; 2.7 | **0.73; 0.73** |
| Ten runaway joins | 9.3; 8.5 | 2.4; 1.5 | |
| Those, and three heavy sessions | 16.1; **25.3** | 4.6; 2.1 | **0.80; 0.73** |
| 1,000 idle cursors, and three heavy sessions | 20.5; 20.2 | 3.7; 1.7 | 0.87; 0.93 |

**Bold figures miss the targets:** three times the p99 alone, and 80% of the closed loop's rate. Longer phases miss them too. With
`overload shares --seconds 60` at a2d5190 on another idle machine of that size, overload raised the short p99 from 6.1 to **32.6 ms**, heavy queries
fell from 0.97 to **0.60** a second, and the parts of the CPU time in the next table were **33%**, 26% and **42%**.

| Heavy queries of | Share | Part of the CPU time |
|---|---|---|
| 200 sessions of one role | 25% | **32%; 31%** |
| 3 sessions of another, with short queries | 25% | 28%; 25% |
| 3 sessions on the writer, with short queries | 50% | **39%; 44%** |

| | Highest resident memory, of both limits | MiB 10 s later |
|---|---|---|
| 50 heavy queries at once, which took 45 and 49 s | 127%; 112% | 922; 922 |
| 1,000 idle cursors | 99%; 98% | 938; 925 |

Short queries completed at their offered rate, and no query failed. A phase of 15 s completes at most 18 heavy queries, and those
that are unfinished at its end are not counted. This benchmark does not check answers.

## Faults

    build/venv/bin/python -m faults DIR --first-seed 810 --runs 6 --jobs 3

The [history checker](../docs/guarantees.md#the-history-checker) injected 641 faults during 374,415 acknowledged writes, 2,769 prepared
transactions, 936 schema changes, 3,413 reads of temporary tables and 10 replacements of a log node, with no violation.
