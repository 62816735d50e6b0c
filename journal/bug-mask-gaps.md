# Rows that a query excludes still failed it

**Found by.** Independent testers (models). The last two rows are from a model's reading of the code.

| Symptom | Cause | Fix |
|---|---|---|
| `split_part` failed for an excluded row | Two lists of fallible text functions differed | One exhaustive `TextFunction::can_fail` |
| `array_agg(DISTINCT ...)` failed with `XX000` | The engine takes that argument apart, and met a `Try` | A filter skips the failing rows of a `DISTINCT` aggregate |
| A row that the transaction had deleted called a function that raises an error | The filter was below the anti join with the deleted rows | Conditions that can fail are above it |
| A late row failed in the condition of a join without keys | A mask would have hidden a range condition from its index | The index sees through the mask |
| A condition of `EXISTS` failed for an excluded row | The join for certain matches had no mask | It has one |

**Cost.** After the transaction's own deletes, a condition that can fail no longer skips segments. A masked range condition loses the segment index, but keeps the sorted one. Not measured.

**Test.** `tests/test_pushdown_masks.py`, and `an_unmasked_error_precedes_the_first_row` in the engine.
