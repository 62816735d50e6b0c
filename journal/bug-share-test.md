# The test of CPU shares failed under load

**Found by.** A full test run beside other load, and later a CI run.

**Symptom.** The two reader roles and the writer got 31%, 19% and 50% of the CPU time, and in CI 18%, 55% and 26%, instead of
12.5%, 37.5% and 50%.

**Cause.** Shares apply on each node, and the test added up both nodes. A query leaves out a node that it observes to be slow.
Of 30 runs under load, 12 lacked a share on some node. On each node that had all three shares, the fractions were exact.

**Failed attempt.** The test checked, after its measurement, that each join had a fragment on each node. That says nothing about the
time before, or about a fragment that waits. The CI run passed this check and recorded no fragments, so which of the two happened there is unknown.

**Fix.** The test measures each node separately, after the build stages, and samples throughout that each share has a fragment that
does not wait for memory. Otherwise it starts new joins. Its tolerance is unchanged, and wrong fractions never cause a repetition.
In 60 runs at a load average above 80 on 32 cores, every fraction was within 0.002.

**Cost.** None.

**Test.** `test_cpu_time_follows_the_shares_of_roles_and_of_the_writer` in `tests/test_scan_scheduling.py`.
