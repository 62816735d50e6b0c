# Build sides without a sort, and why no key index is kept

## Problem

Once decimals and windows are fast, the joins are the largest part of the analyst mix: a quarter of its queries, at
1 to 1.8 core-seconds each when scaled from a twentieth of the size. Every query materializes and sorts its build side.
At full size `loans_without_payment` took 0.9 s on 8 cores, ten times what the small size predicted. Half a year of payments
is 50 million build rows, and at the sort's 48 bytes a row they exceed the memory for one table, so both inputs were partitioned.
That cause follows from the limits and was not traced.

## Options

| Option | Result |
|---|---|
| Write nearly ordered keys straight to their slots, vectorize the copy of the payload, and skip key summaries for local rows | Kept. Measured together, below |
| A bitmap for each thread in semi and anti joins, which the coordinator also uses for its estimate | Kept. It needs 6 bits for each value of the key range, whatever the row count |
| Keep a join table of `loans` between queries, and copy it with the changes of each snapshot | Not built. The copy of one 2-byte column of 300 million loans is 600 MB for each query |
| Keep it, and probe it beside a table of removed keys and a table of added rows | Not built; see below |

CPU milliseconds for seven join templates, ten draws each, in four alternating rounds on one scan node with 4 threads,
at a load average of about 100 on 32 vCPUs:

| Ledger | Before | With the first option |
|---|---|---|
| 1 million loans, 15 million payments | 373, 392, 389, 402 | 322, 354, 391, 357 |
| 10 million loans, 1.7 million payments | 246, 325, 286, 334 | 271, 291, 320, 313 |

So it gains 8% on the first shape, and nothing on the second, where the payments are the build side.

## The wrong guess

The design assumed that rebuilding dominates a join. The profile is flat instead: no function has over 12%, and the gathers
of the probe, the decoding of columns and page faults together outweigh the sort.

A kept table removes the build only for joins with all of `loans`, about 7% of the mix's queries. With a filter on loans, a
fresh table rejects most probe rows by one bit, whereas a kept one needs three lookups and a gather for each. The estimated gain
is 0.05 core-seconds of the mean query's budget of 1.3, for memory outside every query's grant and a rebuild every half minute at
40,000 updates a second. It should be reconsidered for a workload that mostly joins few payments with very many loans.
