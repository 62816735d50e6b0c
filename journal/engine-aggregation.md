# Grouping, merging and scheduling in the scan engine

This is the first design. [Dense aggregation](engine-dense-aggregation.md),
[large groupings](engine-large-groupings.md) and [scheduling](engine-scheduling.md) later changed parts of it.

## Problem

Partial aggregates must be merged across threads and nodes, for 5 groups or 20 million, with
`DISTINCT`. A scan of 20 million rows takes a few milliseconds on 16 threads, so costs for each thread
and group count as much as costs for each row. Many queries share the threads, and a client can stop
reading for minutes.

## Partial results are rows

| Option | Assessment |
|---|---|
| Serialize each kind of state and write a merge for it | Unmeasured. A second implementation of every aggregate |
| Output partial results as columns, and aggregate those | Chosen |

A count merges as a sum, and the other functions as themselves. `DISTINCT` is a grouping by the keys
and the argument. The only wire format is the column, which serializes as a few byte strings. The
cost is that each group is looked up again at each level: thread, node and coordinator. A node skips
its level if its threads removed fewer than half of the rows.

## A dense array in front of the hash table

Accumulating directly in slots computed from the keys would save one gather, 0.5 to 0.8 ns per row
in profiles. But key ranges and dictionaries differ between morsels, so every change would have to
move all states. As a cache of group numbers, the array can simply be dropped and refilled. A new
array must be paid for by rows (16 slots for each), so that keys that move with the scan, such as
identifiers, cannot cause a reallocation for each batch.

## Hash table

`collections_by_dealer` has about 790,000 distinct pairs. CPU in ns per loan with 16 threads, on a
heavily shared machine, two alternating rounds:

| Change | Before | After |
|---|---|---|
| `hashbrown` row by row, replaced by linear probing in batches with prefetching, and bulk appends to builders | 19.9, 18.9 | 16.1, 16.0 |

With one thread and 6 million rows (fastest of 63 runs), that change showed no gain: 9.4 before and
10.0 after. Replacing the streaming hasher by a multiplication for each word, together with a
rehash that does not branch on empty slots, gave 8.0. Building results a column at a time gave 7.0.

Prefetching the stored key as well as the slot gave no consistent gain (169 and 115 ns per row before
on two high-cardinality queries, 194 and 108 after), and was removed.

Each input row of a grouping with millions of groups still costs over 100 ns. Untried: bypassing the
thread's table when it finds no duplicates, and a bitmap for dense integer `DISTINCT` arguments.

## Joins

The build side is broadcast, and each node indexes it on one thread. For `collections_by_dealer`
that serial part is a large share of the elapsed time. Its keys are 790,000 of 20 million identifiers: a
direct array would take 80 MB, and a presence bitmap with ranks takes 3.75 MB and also rejects
the 96% of rows that have no match. A hash table was not measured on this input.

## Scheduling

| Option | Assessment (all unmeasured) |
|---|---|
| One parallel iterator for each query | A short query waits until a long one ends, and a blocked sink blocks pool threads |
| Threads for each query | Ignores the node's thread limit |
| Workers return to the calling thread after a 5 ms slice | Chosen |

The calling thread drains a worker's output and queues it again behind other queries, which gives
both backpressure and round-robin order. A worker continues without that round trip if it has no
output and nobody is waiting.

## Refusals must precede rows

The first version checked for refusals before streaming only if the plan read text. PostgreSQL's
`cluster` regression test then failed: one node sent rows while the other refused a rewritten table,
too late for the row path. Every streaming plan now asks all nodes first, at the cost of one round
trip. Time zone rules had the same flaw, since a sentinel such as `9999-12-31` lay beyond the
transition table. They are now extrapolated in 400-year cycles, as PostgreSQL does.
