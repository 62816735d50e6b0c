# A reader reported index corruption in a dropped database

**Found by** an independent tester (a model) of the tools.

**Symptom.** Short sessions during `DROP DATABASE` got `index ... contains unexpected zero page`. None of 21,000 counts was wrong.

**Cause.** A session selects its first view before authentication, and publishes its database afterwards. If the drop was replayed in between, the
signal missed it, and its first statement moved the view to an LSN without the database's files.

**Fix.** The startup process also adds the drop to the invalidation messages. A view that advances past it for the first time ends the session with `57P04`.
After 65,536 further invalidations the message is lost, and such a session's statements fail as before.

**Cost.** A view that moves across a catalog change lists its new messages twice. Not measured.

**Test.** `test_session_that_connects_during_the_drop_of_its_database_ends`.
