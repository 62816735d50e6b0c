# A blocked writer kept its lease

**Found by.** An independent tester (a model) of the log and the lease.

**Symptom.** No standby took over for the 75 to 100 s of each test, if the writer was stopped while its disk hung, if its standard error was on the hung disk, or if its postmaster was paused.

**Cause.** Only the supervisor knew a stop's deadline, and it waited for the blocked postmaster. The lease's thread logged before it published its status.
Nothing tested whether the server accepts connections.

**Fix.** The deadline is part of the state machine's phase, and the term is abandoned before the supervisor waits for any process. A writer's messages
go through a bounded queue and a thread, for which no caller waits longer than 1 s. The launcher opens a test connection every 2 s, and a timeout impairs the writer
unless the postmaster has started or reaped a process meanwhile. Without that exception, a tester deposed a healthy writer with a queue of 300 connecting clients.
At first every role had that thread, which put log nodes above the limit of `test_many_shards_share_threads_and_stay_exact_across_restarts`.

[Backends that log](bug-blocked-standard-error.md) were a sibling.

**Cost.** One short-lived backend every 2 s. Messages are dropped while standard error is blocked. A paused backend can still delay a clean stop until its deadline.

**Test.** `tests/test_blocked_writers.py`, and the fault `BlockedServer` in the lease's simulation.
