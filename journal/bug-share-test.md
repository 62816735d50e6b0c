# The test of CPU shares failed under load

**Found by.** A full test run beside other load, once.

**Symptom.** The two reader roles got 31% and 19% of the CPU time, instead of 12.5% and 37.5%. The writer got its 50%.

**Cause.** Shares apply on each node, and the test assumed that every join runs on both. If the second role runs on only
one, the expected fractions are 31.25% and 18.75%. A query avoids a node that has been silent. The cause is inferred
from these figures; the run did not record the fragments.

**Fix.** The test repeats a measurement in which some join did not have one fragment on each node. Its tolerance is
unchanged, and wrong fractions never cause a repetition.

**Cost.** None.

**Test.** `test_cpu_time_follows_the_shares_of_roles_and_of_the_writer` in `tests/test_scan_scheduling.py`.
