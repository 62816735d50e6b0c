# A scan omitted the stripes that VACUUM truncated after its snapshot

**Found by** an independent tester (a model) of the readers.

**Symptom.** A `REPEATABLE READ` or `as_of` scan on a reader counted 131,072 of 200,000 rows, after a scan node had restarted or had
loaded the table for a later LSN.

**Cause.** A load skips the stripes that were truncated at or below the oldest LSN that it must serve. But it took the table's floor from
its creation and from the stripes that it did load, so the table claimed LSNs at which the skipped stripes had rows.

**Fix.** One value now selects the stripes and is the lowest floor: the load's oldest LSN, capped by the manifest's. An older snapshot
causes another load. Loading every truncated stripe within retention would be correct too, but each restart would download dead data.
The other floors (empty relations, a stripe's image, compaction) were read again and cover what they claim.

**Cost.** A second load if an older snapshot arrives just after the first. Not measured.

**Test.** `test_table_is_loaded_again_for_a_position_before_its_truncation`. It has three attempts, because compaction corrected the
wrong floor within 200 ms unless a reader held it.
