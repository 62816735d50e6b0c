# `set-log-members log4` left one copy of the log

**Found by** an independent tester (a model) of membership and repair.

**Symptom.** The command, typed like `add-nodes`, succeeded, and `status --check` passed. After the loss of that one disk, an acknowledged row was on
no disk.

**Cause.** Any non-empty list of members was accepted, and the check tested only the members' health.

**Fix.** A change may not shrink the log below three members. The check fails if the log has fewer while three log nodes exist, which finds a cluster
that has already made the mistake.

**Cost.** A log cannot be reduced to one or two members on purpose.

**Test.** `test_log_does_not_shrink_below_three_members`.
