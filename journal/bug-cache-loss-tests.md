# Two tests of lost cache files sometimes damaged no file that a scan needed

**Found by** CI, once and [without a message](feature-promises.md#two-failures-without-a-message). A developer (a model) then repeated them on a busy machine.

**Symptom.** `test_cursor_returns_each_row_once_after_cache_files_are_lost` failed in 3 of 46 runs, and `test_scans_succeed_after_cache_files_are_lost` in 5 of 34, most of them with several
clusters confined to a few cores. Every failure was the last assertion, that the node had noticed the damage. All rows were right, and the probed tables had no new image.

**Causes.**

- The cursor's query made its result large by concatenation, which PostgreSQL computes. The node sent only 16 MB. The socket buffers and one round of output can hold that, so the node could read all files before the damage.
- The other test's update leaves more deletions than the node's 4 MiB hold. Depending on timing, the remaining ones take over half of that memory. The node then closes each stripe soon after a scan, and the next scan reads no old file.
- The node also counted open segments as memory that only closing stripes can free. During a slow load it dropped most of the tail, and had to read it from the log again.

**Fix.** The cursor's table stores the long labels. The other test first damages the files of the inserted table, where it asserts that the node notices, and then those of the updated one.
The node seals open segments before it evicts stripes. That alone left the second test failing in 3 of 30 runs.

**Cost.** A node that is short of memory seals smaller segments. The second test runs twice as many queries, and no longer proves that the damage reaches the updated table.

**Test.** Those two, which then passed 26 and 6 such runs without a failure, and `test_open_segments_of_a_slow_load_evict_no_tail`.
