# A SQL function on a reader kept its plan across DDL

**Found by** an independent tester (a model) of the readers.

**Symptom.** In one `READ COMMITTED` transaction, a payoff stayed 900 instead of 650 after a payment went to a new partition. After
`ALTER COLUMN TYPE`, the old plan misread values and could crash the backend.

**Cause.** PostgreSQL 17 keeps a SQL function's plans outside the plan cache, until the transaction ends, and relies on its locks to
delay DDL. PL/pgSQL keeps that state from one statement to the next. A reader takes none of the writer's locks.

**Fix.** A backend counts the moves of its view across a catalog change. Patch 0305 stores that count with the plans, and discards them
when it differs, except while the function is returning a set to an open cursor. Resetting PL/pgSQL's expressions instead would have
missed the other long-lived callers, such as domain constraints and cursors.

**Cost.** Such a function is planned again after any catalog change in the database. Not measured.

**Test.** `test_sql_function_is_planned_again_after_a_change_in_its_transaction`.
