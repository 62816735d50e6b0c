# A temporary table filled a reader's disk and ended all sessions

**Found by** an independent tester (a model) of the manual's caveats.

**Symptom.** A role without grants inserted until `53100`. Within 10,000 XIDs of the writer, the reader restarted.

**Cause.** The startup process stores transaction status on the same disk, and exits if it cannot. Temporary files, such as a held cursor's, had the same effect.

**Fix.** Patch 0313 lets the reader refuse their growth into a reserve of 1 GiB, or an eighth of a smaller disk. The status can outgrow any reserve while a snapshot is open. So once half of it
is used, the session with the most temporary data is terminated.

**Rejected.** A preallocated file that the startup process releases: the same role could take that space at once.

**First attempt.** `CLOSE` of a held cursor failed too, because PostgreSQL flushes a file before it deletes it. A partial block may now use half of the reserve.

**Regression.** An independent tester (a model) of this fix lost the index of an `ON COMMIT DELETE ROWS` table, which a commit truncates and then rebuilds. That step now ignores the reserve.

**Cost.** One `statvfs` call for each extension of such a file; not measured. With less free space than the reserve, no sort on the reader can spill.

**Tests.** `tests/test_readers_limits.py`.
