# Log nodes discarded a stopping writer's last announcement

**Found by.** A developer (a model), through an intermittent failure of a restore test.

**Symptom.** After 1 of 10 clean stops of the writer on a loaded machine, every log node's commit LSN stayed below its flush LSN.
Storage nodes could not publish the end of the log, so a restore without a target was refused.

**Cause.** A log node reads all available requests before it applies them. If it reached the end of the stream, it dropped them.

**Fix.** It applies them, and closes the connection at the next read.

**Cost.** None measured.

**Test.** `request_before_the_end_of_the_stream_is_received` in the `log` crate.
