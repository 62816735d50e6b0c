# Finding intermittent tests by their margins

**Problem.** Two tests failed in CI after the whole suite had passed on the same code. One run takes 20 minutes, so repetition alone finds few such tests.

| Test | Cause | Fix |
|---|---|---|
| `test_killed_and_paused_owners_lose_and_duplicate_nothing` | A resumed owner logged the loss of its shard only if a poll preceded its next publication | Both paths log it |
| `test_hydration_takes_bounded_memory`, 382 of 300 MiB | Each page read copied an 8 KB default for every row, and the allocator kept the freed copies | Reads omit values that a tuple lacks. Peaks fell to 126 and 128 MiB |

The second had peaks of 156 to 348 MiB in 90 restarts, two of them over the limit. Without free pages and huge pages, 24 restarts gave 74 to 82 MiB.
A wrong guess was the first flush after the restart: without it, the peak fell by only 20 MiB.

**Method.** One run beside a load of 100 to 300 recorded the operands of each passing inequality, through pytest's `pytest_assertion_pass` hook, and the
fraction of its timeout that each `wait_until` used. Only one of its 2,226 tests failed, but three passing ones were near their limits:

| Test | Margin | Cause | Fix |
|---|---|---|---|
| `test_scan_of_a_large_default_takes_bounded_memory` | 393 of 400 MiB | The same copies, in the decoder of column ranges | 106 MiB |
| `test_node_is_degraded_while_its_images_fail`, `test_owner_that_cannot_upload_routine_images_loses_its_shard` | 110 of 120 s, and 40 of 45 s | The tests' proxy denied uploads with an HTML page, which [is now repeated](store-response-classes.md) for 30 s | It sends an S3 error |
| `test_counters_pass_the_boundary` | Failed: a killed process seemed to survive | By inference, another cluster reused a PID while the harness listed the processes. PostgreSQL had logged its shutdown, and PIDs wrapped every few seconds | The wait ignores processes that started after it |

No limit was raised.

Two later failures came from valid interleavings. The main job's checker pauses for 2 s between checks, so it noticed the killed writer more than a
second after the failover; it [now polls](eased-tests.md#two-limits-that-were-restored) its connection. A barrier of 100 image requests blocked two loads of 32 and 64 stripes.

## The store's proxy at ten times the machine's capacity

`test_first_scan_of_many_partitions_loads_them_together` failed once, at a load average of 320 on 32 cores: no image arrived for 30 s. The test's Python proxy logged 617 responses to clients that had
timed out, about three for each of the 200 images. So the node had requested them together, and the proxy or the store answered later than each retry's timeout. With the proxy's threads at nice 5 on a core with six busy loops, it failed in the same way in two of two runs.
The proxy started a thread for each request and also served those that had timed out, so the retries kept its queue longer than their timeouts.

The test now has a proxy with one thread, which drops such requests. It answers no image request until 50 different ones have arrived; the old one answered after 3 s. Under the same starvation it passed in four of four runs,
and with a barrier that cannot be reached it fails. The node's own 30 s limit for one object still applies.
