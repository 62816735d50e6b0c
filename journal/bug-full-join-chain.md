# A chain of full joins took exponential time

**Found by** an independent tester (a model) of SQL.

**How it showed.** 12 full joins took 9.2 s, against 0.71 s on pages, and 24 did not end.

**Cause.** A right or full join reads its probe side once for the pairs and once to find the unmatched build rows, so nested ones double.

**Fix.** The result of every second such join of a chain is materialized for the next. A single join, and a pair, run as before.

**Cost.** From three joins on, the used columns of the probe side take memory or spill space. Not measured.

**Test.** `test_a_chain_of_full_joins_does_not_take_exponential_time` in `tests/test_pushdown_equivalence.py`.
