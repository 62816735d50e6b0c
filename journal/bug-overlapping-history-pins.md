# Overlapping Iceberg publications stopped garbage collection

**Found by.** A developer (a model), who reproduced a suspected bug.

**Symptom.** While each publication began before the previous one ended, the history floor did not advance.

**Cause.** `iceberg publish`, `verify` and `restore` pinned LSN 0, which keeps all history and every dropped file.

**Fix.** They read the manifests first, and pin the lowest horizon, or the LSN before a covered LSN if that is lower. Both only
advance, so the pin protects every manifest that is read later.

**Rejected.** A pin at the history floor. The previous command's pin holds that floor, so it would never advance either.

**Cost.** One more read of each manifest.

**Test.** `test_history_expires_during_overlapping_publications` in `tests/test_iceberg.py`, and `overlapping_history_pins_do_not_stop_collection` in the `lake` crate.
