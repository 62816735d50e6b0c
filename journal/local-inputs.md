# Small inputs from PostgreSQL, and other missing shapes

Times are from a shared 32-core machine at a load average above 100, on 4.5 million payments.

## Problem

One `VALUES` list, function or temporary table in a join pulled the whole large side into PostgreSQL.

## Options

| Option | Result |
|---|---|
| Translate `VALUES` and `generate_series` | Not built. It covers two cases of many |
| Plan a new query for the input | Not built. PostgreSQL has already moved a subquery's conditions out of reach, and policies would lose their order |
| Run the input's node in the row path | Not built. It can be parameterized, or below a `Gather` |
| Pass the rows as an array constant | Not built. A misestimated input would fail at 1 GB instead of falling back |
| Make a second plan from the relation's cheapest path, as an InitPlan | Chosen. It covers joins and subqueries too, with no new planning |

A sum by two ranges from `VALUES` took 2,369, 3,357 and 3,877 ms with `max_local_input_rows = 0`, and then 105, 45 and 31 ms.

PostgreSQL finishes a query level in place, so the second plan gets copies of its levels. The first version cleared their
InitPlans, through which a CTE scan finds its CTE.

## Other shapes

Of 35 further queries in the style of analysts and BI tools, nine fell back for a reason in the planner. Milliseconds of the backend's
CPU time, one run each, without that of parallel workers:

| Shape | Before | After |
|---|---|---|
| `GROUP BY` a primary key, with other columns, beside a partitioned table | 221; timeout | 8; 6 |
| A subquery's constant or `CASE` below a left join | 244; 1,388 | 3; 4 |
| `GROUP BY` a constant | 13; 14 | 2; 1 |
| A subquery in a subquery's aggregate, or in its `HAVING` | 36; 8 | 3; 6 |
| An aggregate subquery with an equality and an inequality | timeout | 11 |

The last still took 3.4 s on the scan nodes. The cause was not found.

## Three wrong answers

Each came from trusting a mark of PostgreSQL's. The differential test found the first, and independent review and fuzzing the others.

- A placeholder without `phnullingrels` was replaced by its expression. Above grouping sets, it also marks a key that becomes NULL.
- `phnullingrels` is also empty below an outer join that the planner has reordered. The join tree now decides.
- `contain_nonstrict_functions` takes `JSON_EXISTS` to be strict. Only a short list of node types now counts as strict.

[Temporary tables on readers](reader-temp-tables.md) came later.
