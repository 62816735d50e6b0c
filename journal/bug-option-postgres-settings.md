# `--option` rejected some PostgreSQL settings

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `join --option writer.postgres.max_connections=150` failed with "expected a string", and `writer.postgres.lakeshared.columnar=off` with "there is no section".

**Cause.** A new key's value was parsed as TOML, and each dot of its name began a section.

**Fix.** After `writer.postgres.`, the rest of the key is the setting's name, and the value is a string.

**Test.** `test_option_sets_a_postgres_setting_of_any_name_and_type` in `tests/test_deployment.py`.
