# `set-log-members` succeeded for a node that got no WAL

**Found by.** An independent tester (a model) of the log.

**Symptom.** A replacement with the old name and a new address stayed empty. The next node failure stopped all commits.

**Cause.** The names were unchanged, so there was no membership change, and the running writer preferred its configured
address.

**Fix.** The command fails if a writer is running and has not reached a running member 10 s after the change. Preferring
the registry's address was rejected, because hosts can know one node by different addresses.

**Cost.** None.

**Test.** `change_fails_if_the_writer_does_not_know_the_new_address_of_a_member` in `log`.

**Sibling.** An independent tester (a model) of this fix moved two of three nodes. No node then had a writer, and the
command succeeded. It now also fails for an unverified member without a writer.
