# A log node on a hung disk gained memory without bound

**Found by.** An independent tester (a model) of the log and the lease.

**Symptom.** The node grew by 12 GiB an hour, and by a thread every 2 s.

**Cause.** After each timeout the writer reconnected and sent its entries again. Each session's thread waited for the acceptor's lock without a deadline, as did status requests.

**Fix.** A client's request waits 10 s for that lock, and then its connection closes.

**Cost.** Clients reconnect if one write takes longer than that.

**Test.** `test_sessions_that_wait_for_a_hung_disk_end`.
