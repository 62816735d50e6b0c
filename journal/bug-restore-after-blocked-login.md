# A restore omitted the commits of a writer whose logins waited

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** With the storage nodes down and catalog pages evicted, the restore warned, exited with 0, and had 1 of 1,000 acknowledged rows.

**Cause.** Two earlier fixes listed the errors that mean a running source. A timeout was not among them.

**Fix.** No error is classified. The restore needs evidence that its target is published: a later published commit, or publication through
the writer's LSN or the end of the log on a verified majority. Without it, the restore proceeds only if no writer and no majority of log nodes
accepts a TCP connection.

**Cost.** A source with running log nodes that cannot publish needs `--to-lsn`, which the error states after up to 30 s. A lost host adds up to 5 s.
A [later fix](bug-restore-unreachable-source.md) covers a source whose nodes a firewall hides.

**Test.** The last two of `tests/test_restore.py`. The first replaces one that expected a refusal where the restore now has every commit.
