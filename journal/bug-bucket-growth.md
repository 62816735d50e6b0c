# The bucket grew faster than its images

**Found by.** A developer (a model), in [the main job's hour](main-job-hour.md).

**Symptom.** With 10 s of retention, the bucket grew by about 100 bytes for each payment, four times its share of the images.

**Cause.** It is no leak. Log files stay until each stripe in them has a new image, and that is forced only when they reach twice `reimage_percent` of the shard's size
in PostgreSQL, times a jitter of up to 1.4. Images take a quarter of that size, so this allowance is twice as large as they are, and grows with the data.

The ledger's write mix ran on 100,000 loans, with one shard, stripes of 256 blocks, `flush_size_mib = 2` and 2 s of retention. Each size is in MiB, 8 s after a batch of writes:

| Payments | The database in PostgreSQL | Images | Log files | Everything else |
|---|---|---|---|---|
| 300,000, after `flush --image` | 56 | 14 | 0 | 0.1 |
| 531,000 | 82 | 21 | 35 | 0.1 |
| 915,000 | 119 | 29 | 59 | 0.1 |
| 1,453,000 | 178 | 41 | 92 | 0.1 |
| The same after `flush --image` | 178 | 41 | 0 | 0.1 |

From the second row to the fourth, the bucket grew by 86 bytes a payment, of which 22 were images.

**Fix.** None is needed. [The manual](../docs/internals/storage.md#publication) states the bound. A lower `reimage_percent` trades it for more uploads.

**Test.** `test_rarely_changed_stripe_keeps_a_bounded_size_of_log_files` in `tests/test_bucket_growth.py`.
