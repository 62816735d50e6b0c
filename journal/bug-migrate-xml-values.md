# `migrate` changed `xml` values

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** After a successful cut-over, `body::text` lacked its `<?xml ...?>` declaration. With a blank line after the declaration, every cut-over failed without naming a remedy.

**Cause.** `xml_out` drops a default declaration and one newline. `COPY`, replication and the checksum all used it, so the comparison could not see the first change.

**Fix.** The checksum casts `xml` and `xml[]` columns to text, also with `--comparison-jobs 0`. `check` searches them for such values, and both commands print the remedy.
Binary replication is no alternative, because `xml_send` also rewrites the declaration. Copying those tables again during the cut-over was rejected: an interruption would leave a subscribed table empty.

**Cost.** A database with such values must rewrite them first. `check` reads the tables with an `xml` column.

**Open.** Other values with an inexact text form change as they do in `pg_dump`: `xml` in a composite type or an array of a domain, the grouping of a `tsquery`, and the digits of a `seg`.

**Test.** `test_xml_values_that_the_copy_would_change_are_refused` in `tests/test_migrate_schemas.py`. `test_value_with_an_inexact_text_form_is_kept` is an expected failure.
