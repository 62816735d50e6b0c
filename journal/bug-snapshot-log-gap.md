# An Iceberg expiry can leave a gap in the snapshot log (open)

**Found by.** An independent tester (a model) of recent fixes.

**Symptom.** Time travel to the time of an expired snapshot returned an older state instead of no snapshot.

**Cause.** From reading: since `--min-age` counts from the publication, an expiry can remove a snapshot between two that
stay.

**Fix.** None attempted yet. The snapshot log could omit snapshots that were never current.

**Cost.** None yet.

**Test.** The expected failure `test_time_travel_to_an_expired_snapshot_finds_no_older_one`.
