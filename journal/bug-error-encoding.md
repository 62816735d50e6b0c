# A scan node's error was garbled outside UTF-8

**Found by.** An independent tester (a model).

**Symptom.** A failed cast quoted `zwÃ¯Â¿Â½lf` in `LATIN1`, and had the SQLSTATE `22021` in `EUC_JP`.

**Cause.** pgrx's error guard replaced the bytes that are no UTF-8 in the function process. The writer then raised UTF-8 as text in its own encoding.

**Fix.** Both ends bypass the guard. In between, the text is percent-encoded unless the database is UTF-8. There, PostgreSQL casts text to an enum itself.

**Cost.** Outside UTF-8, that cast is not pushed down. While the nodes have different releases, such messages are still garbled.

**Test.** `test_an_error_quotes_its_value_in_any_encoding`.
