# Waits on the writer without a bound or cancellation

**Found by.** A review (by a model) of the limits that the documents stated.

**Symptom.** A bulk transaction waited at its limit forever, with its locks. A page read under a buffer lock ignored
cancellation for 180 s. A backend that stalls between its commit record and its CLOG update made all later commits hang.

**Cause.** The first had no timeout. A buffer lock holds interrupts off. In the third, the lease stayed live, and the
lease was the only source of timeouts.

**Fix.** The bulk wait fails with 53000 once its limit has not advanced for `storage.flush_interval` plus
`storage.request_timeout`. After 1 s, a page read on the writer raises a pending cancellation wherever it could raise an
I/O error. The stall detection of [slow log nodes](bug-slow-log-hang.md) watches the visible LSN, so later commits fail
with 08007 or 57P03. They cannot pass the stalled one without breaking the commit order.

**Cost.** A bulk load fails in a long object store outage. A backend that stalls within a WAL insertion still causes a
failover.

**Test.** `test_bulk_transaction_fails_if_its_limit_stops_advancing` in `tests/test_backpressure.py`,
`test_page_read_under_a_buffer_lock_can_be_canceled` in `tests/test_storage_outages.py`, and
`test_commit_waits_for_an_earlier_one_that_has_not_updated_the_clog` in `tests/test_commit_order.py`.
