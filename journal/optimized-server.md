# A profile-guided, link-time-optimized server

## Problem

A backend's profile is flat: PostgreSQL's largest function has under 5%, and the extension 4 to 9%. The peak rate equalled that of stock PostgreSQL, and the target is 1.2 times.

## The build

`postgres/optimize.sh` builds the server with instrumentation, trains it on pgbench's built-in script and a small schema that is not the ledger, and builds it
again with the profile and `-flto`. It takes 17 core-minutes. On 32 vCPUs it ended after 93 s, beside a Rust build of 128 s. It exports the same PostgreSQL
symbols. Training runs without the extension, so code that it does not reach keeps its ordinary optimization. A stored profile was rejected, because
it is valid for one compiler version.

## Results

An otherwise idle 32-vCPU AMD EPYC machine, 5 million loans, 256 clients, and three alternating rounds of 7 s. The store and the storage and scan nodes had their files on tmpfs.
The peer is the same source without the extension, in huge pages and without a quorum. In parentheses are the runs in which the host took 17 to 26% of the CPU time.

| Server | Commits/s | Its CPU µs for a commit |
|---|---|---|
| Lakeshared, plain | 64,900; (34,000); 73,300 | 211; (310); 210 |
| Lakeshared, optimized | (44,500); 80,500; 78,200 | (247); 175; 187 |
| And `batch_scheduling` and `private_huge_pages` | 90,800; 91,700; 86,400 | 158; 150; 159 |
| Peer, plain | (31,500); 75,100; 73,800 | (307); 204; 214 |
| Peer, optimized | (40,400); 83,600; 82,600 | (257); 177; 181 |
| Peer, plain, with a synchronous quorum | 30,700 | 277 |

So the optimized server reaches 1.07 times the plain peer, 0.95 times the optimized one, and 2.6 times the peer with a quorum. Only with the two settings that are off by default does it reach
1.2 times the plain peer (1.22 and 1.17), which did not have them. 480 clients kept 97% of the rate of 256 in one run, so no bound on active backends was built.
The profile and `-flto` were not measured separately.

## With default settings

The build and both settings are now the default. The settings apply only from 250 commits a second for each CPU, because batch scheduling had cost latency only at a low rate on saturated CPUs.
By the same method at 9ec16bb, Lakeshared reached 92,700, 83,800 and 79,600 commits/s, and the plain peer 79,700, 79,400 and 78,700. **The ratios of 1.16, 1.06 and 1.01 miss the target.** The rate fell as storage's
time for a commit rose from 16 to 29 µs. pgbench took 72 to 78 µs for a commit against 42 µs with the peer, which is unexplained. An offered 80,000/s held for 60 s (79,955/s), with a p99 of 291 ms.
