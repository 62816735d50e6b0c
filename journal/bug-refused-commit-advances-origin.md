# A refused COMMIT advanced its replication origin

**Found by.** An independent tester (a model) of the clients and tools.

**Symptom.** A client applied changes with `pg_replication_origin_xact_setup()`. During a log outage one `COMMIT` failed
with `57P03`. The client resumed from `pg_replication_origin_progress()`, and skipped that transaction.

**Cause.** PostgreSQL advances the origin at every abort, so that a parallel apply worker can replay one. Its own workers
reset the origin before they abort on an error, but a client cannot. The position also stayed set for the session's next commit.

**Fix.** Only `ROLLBACK PREPARED` and the workers of a subscription advance and log the origin at an abort. An abort also
discards the position that its transaction set. One from an earlier statement stays, because a repeated
`COMMIT PREPARED` needs it.

**Cost.** Unlike in stock PostgreSQL, `ROLLBACK` cannot skip a remote transaction. A commit or `pg_replication_origin_advance()` can.

**Test.** `test_refused_commit_does_not_advance_its_origin` in `tests/test_logical_replication.py`.

**Follow-up.** A rollback to a savepoint, and a disconnect, [still advanced it](bug-savepoint-advances-origin.md).
