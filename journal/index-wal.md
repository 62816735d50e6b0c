# WAL of the index types without full redo

**Problem.** Every record of a hash, GiST, GIN, SP-GiST or BRIN index carried page images, so an insertion wrote 19 to 36
times the WAL of stock PostgreSQL.

| Option | Outcome |
|---|---|
| Log a byte difference against the page's previous image | Not built. It needs a copy of each page from before the change, and hint bits make the writer's copy differ from storage's |
| Native redo of every record | Not built. Most record types are rare |
| Native redo of the frequent changes, and images for the rest | Chosen: 11 more change kinds |

[The benchmarks](component-benchmarks.md) have the ratios.

## SP-GiST on text

It stayed at 2.67. The guess was that splits and changes of inner tuples dominate. Counting images by record and block for
45,000 rows showed otherwise: 1,184 moves of a leaf chain had 20.5 MB before compression, 273 splits had 5.5 MB, and 18 changes of inner
tuples 0.1 MB. Three more change kinds cover both pages of a move and the parent's downlink, also in a split. That gave 1.26,
and points went from 1.78 to 1.34.

## Checks

`check_redo` compared each result with PostgreSQL's own image in 6.5 million records, 456,000 changes of them of the new kinds, and
found no difference. It cannot cover GIN leaves in the format from before PostgreSQL 9.4, whose conversion is untested.
