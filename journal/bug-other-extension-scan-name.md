# Another extension's ColumnarScan failed in parallel workers

**Found by.** An independent tester (a model) of clients and extensions.

**Symptom.** A parallel plan over TimescaleDB's compressed chunks failed with `XX000`.

**Cause.** Both libraries name a plan node `ColumnarScan`, and a worker finds a node's methods by its registered name.

**Fix.** The name is no longer registered. Only a plan that is sent to a worker needs that, and no columnar path is
parallel safe.

**Cost.** None.

**Test.** The library of `tests/test_other_libraries.py` registers the name, and could not be loaded before.
