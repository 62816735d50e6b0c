# A candidate took its own second term for its streamer

**Found by.** An independent tester (a model) of the log.

**Symptom.** After a slow catch-up, the only writer waited for its base backup forever.

**Cause.** The candidate timed out and registered a second term. Late acknowledgements then established the first, which
the nodes already refused. The launcher took the higher ballot with its own ID for the resumed term, and stopped before
it announced the log end.

**Fix.** A candidate gives a term up when it tries to register another, even if that PUT has an unknown outcome. A
candidate that is deposed before its handover campaigns again instead of exiting.

**Cost.** A candidate whose term takes over 2 s to commit needs another election.

**Test.** `late_acknowledgements_do_not_establish_an_abandoned_term` in `consensus`.
