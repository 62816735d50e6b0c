# Compiled or vectorized pipelines

## Problem

A loop written by hand for one query sets the roofline. Compiling such a loop for each query might reach
it for all of them.

## Options

`experiments/compiled-pipeline` translates an aggregation over a filtered scan into one row-at-a-time
loop with Cranelift 0.135. The loop is specialized for the constants, code widths and scales. It has no
overflow checks, knows the table-wide key ranges in advance, and does not convert its result, all of
which favor it. One variant branches on the predicates, and the other adds zeros. Every run checks that
the results agree with the engine's.

    cargo run --release --manifest-path experiments/compiled-pipeline/Cargo.toml

Median elapsed ms for 20 million rows on 8 threads, in two runs of 21 alternating rounds, at a load
average of about 95 on 32 vCPUs. Compilation is not included in the loops' times.

| Query | Vector kernels | Compiled, branching | Compiled, branch-free | Compilation |
|---|---|---|---|---|
| `delinquency_by_dealer` | 29; 17 | 52; 25 | 56; 28 | 5.8; 1.6 |
| `reconciliation`, loans only | 14; 5.9 | 30; 11 | 30; 12 | 1.1; 1.2 |
| `other_pricing_summary` | 42; 36 | 65; 48 | 72; 52 | 3.7; 3.2 |
| `other_range_filters` | 10; 9.7 | 46; 38 | 43; 37 | 1.8; 2.1 |

## Decision

The [vector kernels](engine-dense-aggregation.md) stay. Cranelift does not vectorize loops and has no
vectors wider than 128 bits, so its code handles one row where a kernel handles 16 to 64. The gap is
smallest where scalar updates of slots dominate. The compiled loops do not pack their sums as the kernels
do; that, and LLVM with its longer compilation, are unmeasured.
