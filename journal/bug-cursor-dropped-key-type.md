# A cursor missed the dropped type of a sort or group key

**Found by** an independent tester (a model) of the readers.

**Symptom.** After `DROP TYPE ... CASCADE`, `FETCH` gave `22P03`, `42704` or `XX000` instead of `40001` if the type was that of a sort key, a group key,
a field of a subquery's whole row, a row constructor or a function's stored rows.

**Cause.** [The check of the plan](bug-cursor-dropped-type.md) had been changed to skip each plain column of a target list, where alone the first three
have their types. It also ignored a row constructor's type, and the tables that only the cursor's functions had read.

**Fix.** It counts keys, row constructors, and all columns of a plan with a variable of type `record`. It also runs if the columns of any locked relation changed.

**Cost.** A plan with such a variable can fail with `40001` for a dropped type that it only passes on.

**Test.** `test_cursor_conflicts_on_a_dropped_type_of_a_key_or_stored_row`.
