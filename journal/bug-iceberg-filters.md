# Filters on Iceberg tables missed rows or failed

## Found by

An independent tester (a model) who compared filters in DuckDB and PyIceberg with PostgreSQL's. The project's tests compared whole tables.

## Padding

`state = 'TX'` on `char(4)` matched no row, because the published value was `'TX  '`. Iceberg has no padded type.

| Option | Result |
|---|---|
| Store trimmed values in images | Needs a format version, and older images still need another fix |
| Copy every table with a `char` column | Also copies the common `char(2)` that has no padding |
| **Hide the padded rows of an image, and put them in the tail** | Uses the mechanism of TOAST values |

## NaN

Parquet's minimum and maximum exclude `NaN`. DuckDB orders `NaN` last, as PostgreSQL does, but prunes by those bounds, so
`value > 200000` lost it. Images and tail files now have no statistics for float columns. Rows with `NaN` also move to the
tail, which covers the images that earlier releases wrote. The cost is that other engines cannot prune by a float column.

## Types

The scale of an unconstrained `numeric` followed each snapshot's values, and `ALTER COLUMN TYPE` or `--text-column` could give a
field any other type. The specification allows only `int` to `long`, `float` to `double` and a higher precision.

| Option | Result |
|---|---|
| A new field ID | PyIceberg binds a filter to the current schema, so it would silently match no row of an earlier snapshot |
| **Keep the field's scale if it holds the values, and otherwise refuse** | An error that names the column |

A first snapshot takes the scale 18, so that refusals are rare. The check runs again at the commit, because publications can overlap.

## Tests

`test_filters_find_padded_strings_and_nan` and `test_field_types_change_only_as_the_specification_allows` in `tests/test_iceberg.py`.
