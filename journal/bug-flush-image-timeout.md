# `flush --image` failed on a large cluster

**Found by.** A developer (a model); it was a known issue.

**Symptom.** The command failed after `storage.request_timeout`, while the nodes continued to write images.

**Cause.** The whole rewrite of a shard counted as one request.

**Fix.** After a timeout, the command reads the shard's manifest, and counts the stripes that still need an image. It goes on unless the previous timeout saw as few.
The manifest's sequence number was no measure, because ordinary writes raise it while an image fails for good.

**Cost.** A flush that cannot finish fails after two timeouts instead of one.

**Test.** `test_flush_of_images_outlasts_its_timeout_only_with_progress` in `tests/test_flush.py`.
