# A backlog was never published over a slow link

**Found by** an independent tester (a model) of storage.

**How it showed.** Behind a link of 6 MB/s, 200 MB of rows were unpublished after 140 s, although 840 MB had been sent.

**Cause.** Each upload's timeout assumed 10 MB/s for that upload alone, while all shards uploaded at once. The timeout doubled only
within one operation, and the next one started from the shortest again. So every attempt was cancelled before it ended.

**Fix.** An upload's allowance runs at its share of the process's concurrent uploads. The assumed rate of the link is shared. It starts at
1 MB/s, falls to a quarter after each timeout and recovers with each success. Downloads already had a timeout for each piece.

**A failed attempt.** Starting at 10 MB/s and halving passed the unit test, and the case still failed. Two nodes shared the link, each
cancelled attempt took up to 26 s, and after 60 s the followers took the shards and doubled the traffic.

**Rejected.** A limit on the bytes in flight would slow fast links, on which S3 needs many connections. A timeout on progress cannot be measured
from above the socket buffers, which take megabytes for each connection.

**Cost.** A stuck upload of 64 MB is abandoned after 65 s instead of 7 s.

**Test.** `concurrent_uploads_finish_on_a_slow_link` in the bucket crate.

**Regression.** An independent tester (a model) of this fix stalled one PUT of 32 MB. Its allowance exceeded the 30 s for all
attempts, so a restore failed without a retry. A first attempt that times out is now always repeated:
`first_attempt_that_outlasts_the_total_timeout_is_repeated_once`.
