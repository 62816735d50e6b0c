# Scan nodes that are partly cut off

## Problem

An independent tester (a model) cut single links. Such a node did more harm than a stopped one, because it kept sending heartbeats.

| Cut | Effect |
|---|---|
| One scan node from all storage nodes | A scan of TOAST values took 182 s instead of 0.1 s |
| One scan node from the other two, under `fan_out` | 20 of 60 scans failed |

## Options

| Option | Why not |
|---|---|
| The backend tries another coordinator after every `Unavailable` | In a log outage every node fails after `scan.freshness_timeout`, so the refusal would take that time for each node |
| Fail a TOAST read after one 2 s attempt | A storage node that downloads a page can be that slow, and then it is slow for every scan node |
| Hedge a stage's only call | It costs a thread and a copy of the stream for every selective query |

## Decision

The node decides whether the fault is its own. After a TOAST read times out, it asks for the shard's status, which waits for
nothing. Its load polls already show which peers are silent. While either shows an unreachable shard, it declines offers, marks its
failures as `Isolated` so that the backend moves on, and reports the cause in `lakeshared status`.

The cost: when all storage nodes of a shard are down, a scan of its TOAST values under `require` fails after 4 s for each scan
node, where it used to wait for `storage.request_timeout`. Under `auto` the row path waits as before.

A task whose own node had lost a stored input failed its query. It now restarts the query, as for an input on another node.

## Test

`tests/test_scan_connectivity.py`. Its three cases failed before the change.
