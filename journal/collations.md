# Collations, patterns and other orders on scan nodes

## Problem

Most existing databases use `en_US.UTF-8` or an ICU locale. There, `<`, `min`, `ORDER BY ... LIMIT`,
`lower` and `ILIKE` on text stayed in PostgreSQL, and so did each join or aggregation above them. The
same held for enums, `char(n)`, intervals, regular expressions and variances of floats.

## Ordering

| Option | Outcome |
|---|---|
| Byte sort keys from `strxfrm`, which need no change in the operators | Wrong. With glibc 2.36 in `en_US.UTF-8`, `strxfrm` and `strcoll` disagreed on 611 of 150,000 pairs of short ASCII strings, such as `1_A_` and `__1A`, and on 1,192 of 150,000 with accents |
| A Rust implementation of Unicode collation | Not built. It cannot follow the version of the library that PostgreSQL uses |
| A comparator argument in each operator | Not built. Comparisons, extremes, percentiles, top-N and their merges would all change |
| An `OrderKey` value that holds its own rule | Chosen. Only the comparison of two values changed, and it serves enums, `char(n)` and intervals too |

The first option was the plan until that measurement. `strcoll` itself was a consistent order on
2,140 such strings, each compared with its 199 successors. The price of `OrderKey` is a copy of each
value, and a library call for each comparison.

The plan holds the library version of PostgreSQL's process, and each scan node compares it with its
own when it compiles the plan. Like PostgreSQL, this does not notice edited locale files.

Enum ranks are read at each execution, with a new catalog snapshot. A cached plan in an open
transaction can otherwise meet a label that was added since.

## Case conversion

libc converts one character at a time, so the backend sends a table and the scan node's version does
not matter. ICU depends on the context (a final sigma) and can change the length, so scan nodes call it.

## Regular expressions

Whether a text matches a pattern without back references or lookaround does not depend on the engine's
preference among matches. The translator accepts only that subset, and writes each character as a code
point. Classes other than `\d` differ by provider and stay in PostgreSQL.

## Intervals and float variances

PostgreSQL raises an error if a partial sum of intervals overflows, which depends on the row order. Scan
nodes also sum the magnitudes, and refuse if any order could overflow. One of 69,120 generated queries
showed that this check was skipped for a group that `HAVING` discards. It is now a filter on all groups.

A variance from sums of squares loses digits, and one from exact sums (not built) would give digits that
no plan of PostgreSQL gives. So scan nodes use its transition and combine functions.

## Speed

CPU time of the scan nodes in ns for each row, as the range of four alternated runs. The table has two
million rows, with a distinct text of seven words out of 24. Other work kept the load average near 30.

| Expression | Before | First attempt | Final |
|---|---|---|---|
| `sum(balance / apr)` | 533 to 578 | 399 to 845 (before: 621 to 735) | 201 to 211 |
| `LIKE '%zebra%'`, no match | 46 to 52 | 27 to 35 | 32 to 34 |
| `LIKE '%green%'`, a quarter matches | 59 to 64 | 60 to 69 | 44 to 56 |
| `NOT LIKE '%special%requests%'` | 78 to 89 | 75 to 89 | 46 to 57 |
| `ILIKE '%green%'` | 1,691 to 1,893 | 1,400 to 1,577 | 148 to 175 |
| `~ 'gre+n\|bold$'` | Not pushed down | 575 to 661 | 149 to 162 |
| `min` in libc's `en_US` | Not pushed down | | 579 to 613 |
| `min` in ICU's `en` | Not pushed down | | 513 to 563 |

- **Division.** 128-bit arithmetic alone gained little: the profile showed 5% in the division, and much
  more in deduplicating the quotients. They now go into a plain list, and sums add them in 128 bits. A
  quotient with 16 to 20 decimals still becomes a datum that the sum parses again. A vector of 128-bit
  mantissas would avoid that, and is not built.
- **`LIKE`.** One `memmem` search of a batch's bytes helped only when matches were rare. Now a branch-free
  comparison of four bytes finds the candidates, and they are matched in the same pass.
- **`ILIKE`.** The batch path was never reached at first. A column of 4,096 distinct values counted as a
  dictionary for 4,096 rows.
- **Regular expressions.** Threads contended for the scratch space of one shared `Regex`.
