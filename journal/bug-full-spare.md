# A spare with a full disk blocked the repair of the log

**Found by** an independent tester (a model) of membership and repair.

**Symptom.** The repair chose the full spare, which never caught up, while a healthy one stayed unused.

**Cause.** Spares were ranked only by zone and uptime.

**Fix.** A `degraded` spare is not chosen.

**Cost.** None.

**Test.** `degraded_spare_replaces_no_member` in the reconciler's simulation.
