# A delayed transaction blocked point reads

**Found by.** An independent tester (a model) of the hooks.

**Symptom.** A point read waited in `BufferIo` for as long as backpressure lasted.

**Cause.** A slow page read processes interrupts, and the throttle slept there while the backend owned the buffer's I/O.

**Fix.** The throttle postpones its delay until the read has ended. From reading the code, it could also sleep in the
checkpointer and under a vacuum's truncation lock; both are now exempt, and neither was reproduced.

**Cost.** None.

**Test.** `test_delayed_transaction_does_not_hold_a_buffer` in `tests/test_backpressure.py`.
