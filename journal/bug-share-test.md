# The test of CPU shares failed under load

**Found by.** A full test run beside other load, and later a CI run.

**Symptom.** The two reader roles and the writer got 31%, 19% and 50% of the CPU time, and in CI 18%, 55% and 26%, instead of
12.5%, 37.5% and 50%.

**Cause.** Shares apply on each node, and the test added up both nodes. A query leaves out a node that it observes to be slow.
Of 30 runs under load, 12 lacked a share on some node. On each node that had all three shares, the fractions were exact.

**Failed attempts.** The test checked, after its measurement, that each join had a fragment on each node. That says nothing about the
time before, or about a fragment that waits. The CI run passed this check and recorded no fragments, so which of the two happened there is unknown.

A first version that measured each node passed 60 of 60 runs under load, but failed 7 of 20 while an independent tester (a model) paused the
scan nodes for up to 0.6 s. It ignored the CPU time of hedged calls.

**Fix.** The test measures each node separately, with hedged calls, once each share has a join past its build stages. It starts new joins if
one ends or waits for memory. Its tolerance is unchanged, and wrong fractions never cause a repetition. In 35 runs with those pauses, every fraction
was within 0.02.

**Cost.** None.

**Test.** `test_cpu_time_follows_the_shares_of_roles_and_of_the_writer` in `tests/test_scan_scheduling.py`.
