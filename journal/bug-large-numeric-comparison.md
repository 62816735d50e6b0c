# Sorting a list of large numerics outlasted its cancellation

**Found by.** An independent tester (a model).

**Symptom.** With 20,000 constants such as `7e131000` in `IN`, a scan node used a whole core 20 s after the query was cancelled.

**Cause.** Each comparison expanded both values to integers of 131,000 digits, in a sort without a cancellation check.

**Fix.** Numerics that do not fit 64 bits are compared by their stored digits, everywhere. The sort now takes time in proportion to the size of the request.

**Cost.** None known.

**Test.** `test_a_list_of_large_numerics_is_compared_without_expanding_them`, and `stored_digits_have_the_order_of_their_values` in the expression crate.
