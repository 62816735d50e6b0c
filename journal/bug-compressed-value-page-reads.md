# Page reads of highly compressed values took gigabytes

**Found by** an independent tester (a model) of client histories.

**How it showed.** Six clients read a table of 31 MB whose rows held 300 kB of blanks, compressed inside the tuple. The storage node took 2 to 3 GiB.

**Cause.** An image has such a value twice: decompressed in its column, and as stored in `_ls_overflow`. A page read copied both for all its rows, and
used only the second. Each thread also kept buffers for the largest Parquet page that it had decompressed, which can be a row group's 32 MiB.

**Fix.** A read decodes the overflow column first, and omits the values that it replaces. Parquet pages of 2 MiB or more share one decoder.
The test's node peaked at 107 MiB instead of 673 MiB, in one run each. This also applies to existing images.

**Cost.** A node decodes such large pages on one core. Speed was not measured.

**Test.** `test_page_reads_of_compressed_values_take_bounded_memory` in `tests/test_scan_memory.py`.
