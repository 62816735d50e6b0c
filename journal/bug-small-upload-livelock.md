# Many small uploads never finished over a slow link

**Found by** an independent tester (a model) who read [the fix for large uploads](bug-upload-livelock.md).

**How it showed.** 32 concurrent uploads of 96 KiB over a link of 500 kB/s timed out in each of ten attempts.

**Cause.** Only the timeout of an upload of at least 1 MiB lowered the assumed rate.

**Fix.** A timeout lowers it if the upload's share of the link had allowed a second or more for the transfer. A success of 64 KiB or more raises it again.

**Cost.** After an outage, a stuck upload is abandoned later, until one succeeds.

**Test.** `many_small_uploads_finish_on_a_slow_link` in the bucket crate. `concurrent_uploads_finish_on_a_slow_link` has four uploads of 2 MiB again.
