# An Iceberg expiry left a gap in the snapshot log

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** Time travel to the time of an expired snapshot returned an older state instead of no snapshot.

**Cause.** The log was derived from the list of snapshots, so it included those that were never current. In a sibling, `--keep 0
--min-age` could remove the current snapshot and make a younger one with a lower LSN current.

**Fix.** The record stores the log. After every change, one function appends the current snapshot and drops all entries up to an
expired one. The current snapshot expires only with all others. Expiring only a prefix in LSN order was rejected, because it keeps
more than `--keep` asks for.

**Cost.** A client that ignores the log and compares the snapshots' own timestamps still finds a snapshot that was never current,
for the millisecond before the next one.

**Test.** `test_time_travel_to_an_expired_snapshot_finds_no_older_one` in `tests/test_iceberg.py`, and [the property
test](bug-omitted-column-field-id.md).
