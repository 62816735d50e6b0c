# Hydration takes memory outside the storage node's limits

**Found by.** A review (by a model) of tests that can fail intermittently.

**Symptom.** After cold page reads of a table with a default of 8,000 bytes, a storage node peaked at 307 to 774 MiB,
and at 109 to 239 MiB without a disk cache.

**Cause.** Background hydrations decode whole images. Their number is limited, but not their bytes.

**Fix.** Open. No attempt yet.

**Cost.** None.

**Test.** The variants with a disk cache of the two tests of page reads in `tests/test_scan_memory.py`. They often pass,
because the sample can precede the hydration.
