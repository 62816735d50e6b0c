# Constructs that left the columnar path

**Problem.** A few constructs took 10 to 1,000 times as long as a near equivalent. The figures are CPU times from
`python -m bench.constructs --duckdb`, with 5 million payments, on a busy machine. Each old one is a single run, and each new one
the mean of three, from two builds. Each row has one change.

| Construct | Change | Before | After | DuckDB, or the equivalent |
|---|---|---|---|---|
| `count(DISTINCT (a, b))` | Encode each row as one text key | 22,690 ms | 2,353 to 3,377 ms | 223 to 283 ms, equivalent |
| | Then group by the fields instead | | 260 ms | 263 ms, equivalent |
| `count(p.*)` over an outer join | Count a constant column from below the join | 6,840 ms | 110 to 117 ms | 613 to 747 ms |
| Lateral `generate_series` of integers | `unnest` of the array of a call's rows | 760 ms | 80 to 120 ms | 44 to 59 ms |
| The same, of timestamps | | 1,300 ms | 673 to 717 ms | 3,936 to 4,277 ms |
| `jsonb_array_elements_text` | | 3,660 ms | 413 to 483 ms | 375 to 427 ms |
| `age` | A kernel | 1,950 ms | 287 to 297 ms | 1,007 to 1,050 ms |
| `GROUP BY uuid::text` | A kernel | 4,930 ms | 2,697 ms | 1,171 ms |
| | Then group by the UUID | | 1,203 ms | 1,075 ms |
| A join on `uuid::text` | A kernel | 5,530 ms | 1,943 to 2,090 ms | 1,425 to 1,897 ms |
| `?` on a `jsonb` of 20,000 keys | Binary search, instead of decoding all entries for each row | over 60 s elapsed | 187 to 200 ms | 57 to 60 ms, with one key |
| `sum(interval)` over a shrinking frame | An integer overflow bound. The float one was summed again for each frame | over 60 s elapsed | 197 to 217 ms | 267 to 280 ms, growing frame |

**Set-returning functions.** An operator for each function would stream, but an array needs no new operator, is memoized for
repeated arguments, and also works for any function in a function process. In exchange, one call's rows must fit in memory.

**A function with lookups, for each row.** It took 8,054 sequential round trips for 6,000 loans on a cold reader. Reading the neighbors of
each missed page helps only while a table is small, and PL/pgSQL cannot be decorrelated in general. Instead, a lookup whose key equals a column of a scan's current row
predicts the keys of the following rows. That left 1,187 to 1,281 round trips. Small result batches were the wrong guess for the rest. The likely cause is that the descent stopped
at the first leaf, and some keys continue on the next. It now follows them, which is not measured yet.
