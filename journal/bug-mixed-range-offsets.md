# A `RANGE` frame with one offset beyond `int4` failed with "invalid plan"

**Found by** an independent tester (a model) of the engine.

**Cause.** One bound was an `int8` and the other a `numeric`, and the sort key has only one type.

**Fix.** PostgreSQL computes such a window.

**Cost.** None for a query that worked.

**Test.** `test_a_range_frame_can_have_one_offset_beyond_int4`.
