# The first `publish-config` after an upgrade reloaded nothing

**Found by** an independent tester (a model) of membership and upgrades.

**Symptom.** Running servers kept their old values, also after later publications.

**Cause.** An upgraded cluster has no published settings, and a node took the first ones as its baseline.

**Fix.** All values of the first publication apply. A change of the access rules also no longer shares a step with the settings, where an invalid
setting discarded it.

**Cost.** None.

**Test.** `test_first_publication_reloads_the_settings`.
