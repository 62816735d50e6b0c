# Fault runs timed out on a postponed stop

**Found by.** A long run with `--extended`, and a model's reading of its timeouts.

**Symptom.** The run ended with "writer1 exits after SIGTERM".

**Cause.** The fault runs were wrong. A writer with an unlogged table [postpones its stop](bug-unlogged-rows-lost-at-stop.md) until the object store or the log returns, while the nemesis
waited for its exit before it ended the other faults.

**Fix.** In that combination, the nemesis goes on after 15 s. Once the scenario's faults have ended, the writer must exit within the same 120 s as before.

**Cost.** None. Runs without `--extended` are unchanged.

**Test.** The scenario `stop_writer_in_store_outage`.
