# A plan switch crashed another extension

**Found by.** An independent tester (a model) of clients and extensions.

**Symptom.** With TimescaleDB loaded, any query that ran long enough for a second plan ended in SIGSEGV.

**Cause.** The second plan enters the chain of planner hooks in the middle. A later library's path hooks then ran
without the state that its planner hook sets.

**Fix.** No second plan is made while another library has a path hook. Entering the chain at its start was rejected,
because those libraries have already rewritten the saved query.

**Cost.** With such a library, a misestimated row plan runs to its end.

**Test.** `test_path_hook_never_runs_outside_its_planner_hook` in `tests/test_other_libraries.py`.
