# Conditional writes, garbage collection and log files

These choices come from reasoning about counterexamples. Only the log file was measured.

## A conditional PUT that reports failure

It may have landed, or may land later, and its retry is then refused because of its own success.

| Option | Problem |
|---|---|
| Treat a refusal as a conflict | An owner concludes that it is fenced by its own write |
| Read the record back and compare one write ID | If another write followed ours, "landed and replaced" looks like "never landed" |
| **Keep the last 16 write IDs in the record** | 256 bytes more. The outcome is unknown only after 16 further writes |

The `object_store` crate's own retries are off, because they would hide that an earlier attempt
exists. It also reports HTTP 409 as "already exists", although 409 only means that two requests
overlapped. So a write counts as lost only once a read shows that the record has changed.

Pins use conditional PUT too, and are released by writing an expired pin. A delayed plain PUT or
DELETE could replace a later pin.

## One horizon or two

With a single horizon, the manifest that publishes it also drops the old files. A pin that arrives
between the collector's two steps is valid, and its files are kept, but the current manifest no
longer lists them: the reader would have to keep an old manifest. With a separate history floor,
which follows the horizon only after the pins were read, the current manifest serves every valid
pin. It costs one more PUT in a cycle.

`publish` finds dropped files by comparing manifests instead of taking a list from the caller. That
also covers a publication that was reported as failed and landed.

## Outcomes in log files

Storing outcomes under each stripe would make loading a stripe cheaper, but a storage node would
need the stripes of each open transaction, also after a restart. They are stored once for the shard,
and the reader filters them by the XIDs in the stripe's changes and image. So loading a changed
stripe decodes all outcomes since its image. This is unmeasured at full size.

The first filter forgot an XID at its first outcome. If one merged file spanned a wraparound, that
would lose the outcome of a later transaction with the same XID. It now forgets an XID only after
its last change.

## Chunk size

A page read decompresses one chunk. With 8 KiB chunks and LZ4, reading one page's changes from a
cached file of a million changes takes 8.2 to 8.6 µs, and the index is 0.7% of the file. Other sizes
were not measured.
