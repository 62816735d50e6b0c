# Tagged records and negotiated protocol versions

**Problem.** Records were positional postcard with one version number, and the handshake required equal versions. Each added field needed byte surgery on the old
encoding, an earlier release could read nothing that a later one had rewritten, and so each upgrade stopped all nodes.

**Encoding.** MessagePack with names, through `rmp-serde`. JSON has no structures as map keys, which manifests use. Protocol Buffers would need a second definition of each type.

**Unknown fields.** The usual rule, to ignore them, loses data here in two ways: a node that rewrites the record drops the field, and garbage collection that only reads it deletes
the files that the field names. Keeping the unknown fields through a rewrite mends only the first. So a node refuses such a record. That costs nothing in a correct upgrade, because a
release writes a new field only once the cluster's `format_version` allows it.

**Failed attempt.** `serde_ignored` reports skipped fields, but fails on any map whose keys are not strings or numbers. The decoder now encodes the value again, and if the bytes
differ it compares how often each name occurs. That tests the property itself, at the cost of one encoding for each read.

**Handshake.** The server's first message is unchanged, so an earlier release still reports a clear version error. The client selects the lower of the two highest versions, and each side checks its own minimum.
