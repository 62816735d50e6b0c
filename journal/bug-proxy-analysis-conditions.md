# A moved statement's literal took another time zone

**Found by.** An independent tester (a model) of the [new moves](bug-proxy-moved-state.md).

**Symptom.** A client prepared an `INSERT` with a `timestamptz` literal, and then changed `TimeZone` and set `search_path` from `"$user", public` to `public`. After a move, it stored another time than a direct session.

**Cause.** The restored statement got its earlier time zone only if the text of `search_path` was unchanged. PostgreSQL compares the resolved schemas, and under row-level security also the role.

**Fix.** The export has the schemas and the role that the plan source records, and `are_conditions_current` compares them as `RevalidateCachedQuery` does.

Another tester (a model) found that `DISCARD PLANS` after a move kept the earlier time zone too, because PostgreSQL skips a statement that is already invalid. A hook in that command now drops the restored conditions.
One in `ResetPlanCache` could also run during an import, whose comparison would then end the session.

DDL between a move and the statement's next use still leaves it the earlier time zone, as the manual says, whereas a direct session takes the current one. Nothing tells the next backend which DDL it has missed.

**Test.** `test_proxy_moves.py::test_literal_changes_only_if_postgresql_analyzes_again` and `test_discarded_plans_take_the_current_time_zone_after_a_move`.
