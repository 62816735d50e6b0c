# A reader created physical slots

**Found by** an independent tester (a model) of the core.

**Symptom.** `pg_create_physical_replication_slot` succeeded on a reader, where no consumer can use the slot.

**Cause.** PostgreSQL permits physical slots on a hot standby.

**Fix.** Every slot function fails there with `55000`.

**Cost.** None.

**Test.** `test_reader_refuses_a_physical_slot`.
