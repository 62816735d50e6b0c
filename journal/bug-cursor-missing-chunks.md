# Two more false `XX001` errors for a cursor's TOAST values

**Found by** an independent tester (a model) of the [earlier fix](bug-reader-false-errors.md).

**Symptom.** "missing chunk" after `VACUUM`, for a cursor over a catalog, and for a fetched value that was passed to a parallel plan.

**Cause.** The search for the value's LSN skipped catalogs, and parallel workers do not know the session's LSNs.

**Fix.** Catalogs are searched too, at the view's LSN first. A query starts no workers once a cursor of another LSN has run in its transaction.

**Cost.** Those queries are serial. Not measured.

**Tests.** `test_cursor_reads_a_vacuumed_toast_value_of_a_catalog` and `test_parallel_plan_reads_a_vacuumed_toast_value_of_a_cursor`.
