# The date of the greatest `timestamptz` was out of range

**Found by.** An independent tester (a model).

**Symptom.** East of UTC, `'294276-12-31 23:59:59+00'::date` of a column failed with `22008` on scan nodes.

**Cause.** The cast went through a local `timestamp`, whose range is smaller than that of `date`.

**Fix.** Scan nodes compute the local day directly. An explicit cast to `timestamp` keeps its range check. The protocol is unchanged.

**Cost.** None known.

**Test.** `test_a_date_can_lie_beyond_the_range_of_timestamps`.
