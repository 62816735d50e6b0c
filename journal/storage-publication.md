# Publication, imaging and ownership of a shard

**Problem.** A shard must release memory and let the log be trimmed quickly, keep the file count and
the bucket bounded, and survive an owner that crashes, pauses or is cut off. The options below were
compared by reasoning, not measured, unless a number is given.

## Images are separate from flushes

Writing due images within the flush would give one manifest per freeze, but a bulk load fills several
stripes per flush, and the covered LSN would then wait for Parquet encoding. So a flush writes only a
log file and the system state. Image jobs run at the last covered LSN, whose state snapshot gives exact
visibility, and a later manifest adds them. Bulk data is uploaded twice as a result. Skipping the log
file for a stripe that is imaged at once would lose the reads at LSNs in between.

## What lets a log file go

The changed fraction alone does not bound the log files: one catalog row changed once keeps its file,
and an image with a pending transaction keeps every later file, for the outcome. An age limit would
rewrite a 2 TB table on a timer. The rule chosen compares the log bytes that a stripe retains with the
shard's size, scaled by the stripe's own size, so cheap stripes release their files early.

Removing a dropped or truncated stripe's images directly is wrong. An older log file can outlive the
one with the truncation, and would bring rows back when the table regrows. The stripe gets an empty
image instead, which goes only when no log file mentions the stripe.

## Takeover without a lease

Fencing needs only the manifest's generation. For liveness:

| Option | Drawback |
|---|---|
| Heartbeats through the manifest | A PUT per shard every few seconds, which every watcher downloads |
| Take over when the peer does not answer | Two nodes that reach only the store exchange the shard forever |
| Take over when work is overdue *and* the peer does not answer; much later even if it does; double the delay after a takeover that covered nothing | An idle shard keeps a dead owner's name. **Chosen** |

Under 12,000 commits/s, a paused owner's two shards moved after 5 and 6 s, and the writer had one second
at 4,500 commits/s while its reads moved to the other follower.

After any failed publication the owner starts a new generation instead of reasoning about what landed.
That fences its own delayed requests and makes its stray uploads ordinary orphans.

## What the simulation found

- **A leaked file**, in the first run. A merge's output could expire in the step that added it, so no
  manifest ever named it, and garbage collection only deletes what a manifest dropped. Expired history
  is now removed before new files are added.
- **A stripe that stayed unscannable**, at seed 42. A relation received a whole page, was truncated,
  got its first descriptor, and regrew. Only stripes that existed at the descriptor were marked for
  imaging. Stripes with any earlier history now are.

The seeded bugs (unconditional manifest writes, invisible pins) are injected in the simulated store, so
the production code has no switch for them. After both fixes, 400 seeds of 1,000 actions passed.
