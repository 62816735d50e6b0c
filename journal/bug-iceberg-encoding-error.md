# An encoding error of `iceberg publish` named no column

**Found by.** An independent tester (a model), from reading the code.

**Symptom.** For a string without a UTF-8 form, as in a `SQL_ASCII` or `WIN1252` database, the error had only the bytes.

**Cause.** The server fails while it converts a row for the client.

**Fix.** After such an error, the command converts each string column by itself, and names the first that fails.

**Cost.** A savepoint around each query of the tail.

**Test.** `test_string_without_a_utf8_form_is_an_error_that_names_its_column` in `tests/test_iceberg.py`.
