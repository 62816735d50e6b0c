# `migrate` changed values with an inexact text form

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** After a successful cut-over, `body::text` lacked its `<?xml ...?>` declaration. With a blank line after the declaration, every cut-over failed without naming a remedy.

**Cause.** `xml_out` drops a default declaration and one newline. `COPY`, replication and the checksum all used it, so the comparison could not see the first change.

The same held for `xml` inside other types, for the grouping of a `tsquery` and for the digits of a `seg`. The first fix cast only `xml` and `xml[]` columns to text in the checksum,
and another tester (a model) showed that it missed nested domains.

**Fix.** The source tests each such value against the one that its text denotes, in `check` and in the checksum's scan, also with `--comparison-jobs 0`. A query of the catalogs
derives the path to every `xml`, `tsquery` or extension's value through domains, arrays, composite types, ranges and multiranges. An extension's type is tested unless its output function is known to be exact,
by its default equality or else by its bytes. Both commands name the column, and print an `UPDATE` that accepts the change.

A new tester (a model) found two faults in the first version. It unwrapped one domain at a time, and the cast to an inner one ran its constraints as the superuser; it now casts to the first type that is no domain.
And it missed `jsonpath`, whose text omits the parentheses of `(@.a - @.b).abs()`, and so changes its meaning.

The schema's dump changes constants in the same way, and with them generated columns and materialized views. No SQL evaluates a stored expression's constant, so the cut-over compares its bytes on both servers.

The bytes of a composite type, a range or an array also contain OIDs, which differ between servers. The command walks them by the layouts in the catalogs, and compares only the inner values.

Further testers (models) found these gaps:

| Gap | Fix |
|---|---|
| The copy filled an index with a function whose constant had changed. After the function's repair, the cut-over succeeded, and a query through that index returned 0 rows instead of 20 | `start` records whether all constants were exact before the copy. Unless they were, the cut-over rebuilds the indexes that call users' functions, and compares generated columns even with `--comparison-jobs 0` |
| That rebuild was skipped if the repair had removed the source's last such constant, and it failed for a function that reads a table with row security | The record of a changed constant suffices, and the rebuild has `row_security = on`, like the copy |
| A generated `jsonpath` column kept the value of the changed constant, whose text and checksum are the same | After a repair, both servers count the generated values with an inexact text form. That first failed for a `jsonpath` whose text does not parse, which now counts as inexact. Before version 16, only an accessor on a number is recognized, and other such text fails with the table's name |
| A function with a `json` argument was not compared, because PostgreSQL 14 and 17 print its address differently | Addresses omit `pg_catalog` and quotation marks |
| PostgreSQL 14 prints the `jsonpath` `(1).abs()` as `1.abs()`, which version 17 rejects, so `start` failed after `check` had passed | `check` tests the rows for that syntax, and has the writer parse the dump's `jsonpath` and `jsonpath[]` literals. For one inside another type, `start` still fails with the parser's error, before it copies anything |

**Rejected.** Casting a whole column's text back to its type would run the constraints of users' domains as a superuser. Hashing the binary form fails for `seg`, which has none.
Binary replication is no alternative, because `xml_send` also rewrites the declaration. Copying those tables again during the cut-over was rejected: an interruption would leave a subscribed table empty.

**Cost.** A database with such values must rewrite them first. `check` reads the tables with a tested column, and the cut-over compares them even with `--comparison-jobs 0`.

**Test.** `test_xml_values_that_the_copy_would_change_are_refused`, `test_check_names_each_column_with_an_inexact_text_form`, `test_cut_over_refuses_a_constant_that_the_dump_has_changed`,
`test_cut_over_refuses_a_value_with_an_inexact_text_form`, `test_cut_over_refuses_a_changed_constant_inside_another_type`, `test_index_is_rebuilt_after_the_repair_of_a_constant_of_its_function` and
`test_generated_column_is_compared_after_the_repair_of_a_constant`, with the tests beside them, in `tests/test_migrate_schemas.py`. The tests have no PostgreSQL 14, so its cases were checked with separate scripts.
