# Component figures from a loaded machine

These figures stood in the manual's pages for release 0.1.0. Nearly all were taken at a load average above the
core count, or on code that changed afterwards, so they are bounds and not the product's speed. They are kept
because several decisions rested on them.

## Writer failover

[Benchmarks](component-benchmarks.md) has the commit rates and latencies. This table comes from one 32-vCPU virtual machine that ran all nodes and clients and was saturated by
other work (load average 70 to 100), so it understates an idle machine.

| Fault, from `python -m bench.writer_failover` | Seconds to the first commit on the new writer |
|---|---|
| SIGTERM | 0.74 to 0.75 |
| SIGKILL | 2.6 to 2.7 |
| All of the writer's processes paused | 2.4 to 2.6 |
| One backend killed | 0.78 to 0.86 |

A client that tries a paused writer first also waits for its own `connect_timeout`.

## Metadata of 2 TB

[pages.md](../docs/internals/pages.md) has the figures for page reads, and the example `read_latency` of
`storage-client` times them without PostgreSQL. This command measures the metadata of a
2 TB ledger:

    build/venv/bin/python -m bench.large_metadata

**The data is synthetic.** There are 64 shards, 65,536 stripes, 64 log files in each shard that change half
of its stripes, and the status of 190 million transactions. But a stripe holds one row, and the object store
has no latency. Four storage nodes each follow 32 shards. One run, on a 32-vCPU AMD EPYC virtual
machine with a load average of 110 to 310 from other work:

| What | Result |
|---|---|
| A manifest | 608 KiB |
| Start of all storage nodes from empty disks | 2.5 s, 141 MiB of downloads, 22 MiB of memory for each followed shard |
| A publication, on both followers and with the reads and changes before it | 0.13 CPU-seconds |
| 20 s of garbage collection without writes | 1.3 cores in all, and 1.1 in the next 20 s; 29 MiB for each followed shard |
| Start of the writer, with its election and base backup | 0.3 s |
| A scan on one node that skips all 65,536 segments | 33 ms, or 0.5 µs for each |
| A scan that reads them all | 143 ms, or 2.2 µs for each |

## Page reads and bulk operations

All nodes, clients and the unpatched PostgreSQL 17.12 shared 8 cores and the disk of a 32-vCPU AMD EPYC
virtual machine, at a load average of 90 to 140 from other work. Contenders alternate, and each run is shown.

    build/venv/bin/python -m bench.page_reads --loans 2000000 --seconds 6 --clients 64

| Write mix | `shared_buffers = 128MB` | The whole ledger in shared buffers |
|---|---|---|
| Commits/s (median ratio 0.72) | 14,900; 15,100; 12,400 | 20,700; 19,200; 18,800 |
| Page reads per commit | 1.0 | 0 |
| Mean page read with saturated cores, µs | 627; 690; 721 | |

| One backend, 315 MB table | Scan | Random page read, p50 / p99 |
|---|---|---|
| After loading | 775 MB/s | 120 / 330 µs |
| After the write mix | 311 MB/s | 190 / 360 µs |
| First scan after a start from empty disks | 191 MB/s | |

No transaction waits for the object store once its stripes are warm. With `--seconds 25 --rounds 2
--clients 32 --store-latency-ms=1000..1000 --store-failure-rate=0 --config=storage.flush_interval=5s`,
each object request took a second, and the slowest of 437,000 transactions took 53 ms.

    build/venv/bin/python -m bench.bulk_operations

| 2 million rows, seconds | Lakeshared | PostgreSQL | Median ratio |
|---|---|---|---|
| `COPY` | 2.53; 4.21; 3.04 | 3.14; 4.57; 4.60 | 0.81 |
| First parallel page scan | 0.25; 0.26; 0.22 | 0.17; 0.18; 0.18 | 1.45 |
| Second scan, when PostgreSQL has hint bits | 0.24; 0.23; 0.20 | 0.13; 0.14; 0.14 | 1.69 |
| `CREATE INDEX` | 0.73; 0.71; 0.76 | 0.64; 0.72; 0.86 | 0.99 |
| `VACUUM` of 10% dead rows | 0.29; 0.52; 0.50 | 0.31; 0.37; 0.52 | 0.95 |
| `VACUUM` of 0.5% dead rows | 0.19; 0.20; 0.28 | 0.20; 0.18; 0.47 | 0.93 |

| p99 at 5,000 commits/s, ms | Lakeshared | PostgreSQL |
|---|---|---|
| Alone | 38; 50; 10 | 22; 20; 11 |
| Beside a `COPY` transaction | 100; 63; 276 | 121; 110; 58 |

The other work dominates these latencies. [The journal](bulk-reads.md) has the other runs.

## Images and log files

One thread on a shared 32-core AMD EPYC virtual machine at load averages of 25 to 60. Ranges span
the slowest and fastest run. Rates are in heap bytes, on 32 MiB of stock PostgreSQL's ledger files.

```
cargo run --release -p lakeshared-parquet-image --example measure_image -- loans HEAP_FILE
cargo run --release -p lakeshared-lake --example measure_log_file
```

| Stripe | Bytes per heap byte | Encode and verify, MB/s | To pages, MB/s | To columns, MB/s |
|---|---|---|---|---|
| `payments`, loaded | 0.071 | 85–190 | 212–695 | 1,094–1,981 |
| `loans`, loaded | 0.187 | 93–110 | 231–371 | 735–823 |
| `loans`, 0.4 updates a row | 0.220 | 54–159 | 149–577 | 548–1,353 |
| The same after vacuum | 0.221 | 78–100 | 283–300 | 788–825 |

A log file of a million 100-byte changes takes 0.29–0.38 s to write and 0.45–0.47 s to merge. Its
index is 0.7% of its size, and one page's changes are read from the cache in 8.2–8.6 µs.

## Redo

`cargo run --release -p lakeshared-pgformat --example measure_wal`, on one core of a shared AMD EPYC, with pgbench's WAL
(127 bytes per record on average). The ranges cover five passes.

| Step | Time |
|---|---|
| Find record boundaries | 6 to 8 ns per record |
| Decode, with CRC | 44 to 47 ns per record |
| Decode, with events and block changes | 122 to 127 ns per record |
| Decode a stored change and redo it, with pruning | 194 to 207 ns per change |

## Readers

One run on the [benchmark machine](component-benchmarks.md), whose writer was limited to about 30,000 commits a
second at the time. Freshness at 40,000 is unmeasured.

    bench/run --data-dir DIR --readers 1 --loans 2000000 --payments 2000000 --seconds 15 \
        --rate 40000 --scan-cores 0 --skip-duckdb

| Phase | Commits/s | Freshness wait p50 / p99, ms | Point read p50 / p99, ms |
|---|---|---|---|
| Peak writes | 30,800 | 0.9 / 3.9 | 3.3 / 13.0 |
| 40,000/s offered | 30,000 | 0.9 / 6.6 | 3.1 / 15.4 |
| The same, one scan client | 29,700 | 0.9 / 5.3 | 3.3 / 13.2 |

In a run on 20 million loans while the host was so contended that the writer reached only 7,800 to
9,100 commits a second, the wait's p99 was 19 to 24 ms.

`python -m bench.long_query DIR --seconds 10` alternates 20,000 commits a second with and without a long
page scan on the reader. In three rounds, commit p99 was 30 to 34 ms with it and 64 to 193 ms without, so
any effect is below the noise.

The remaining figures were taken at a load average above 100.

After a pause of its startup process, a reader replayed three backlogs of 20,000 to 30,000 ledger
commits at 90,000 to 154,000 commits a second, or 210,000 to 310,000 per CPU second. The fastest of 20
connections took 18 ms, against 11 ms on the writer.
