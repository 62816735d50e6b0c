# Loads that outlast retention, and loads of many partitions

## Problem

A load read a manifest's files and only then subscribed to the log at that manifest's position. If reading took longer than
`retention`, log nodes had trimmed that position, and the load started over forever. Garbage collection could delete the files too.

| Option | Assessment |
|---|---|
| Let a scan node hold back trimming | A stalled cache could fill the log nodes' disks and stop commits. Not built |
| Catch up from newer manifests' log files | Those are dropped once a stripe has a new image. Not built |
| Receive the log from the start of the load into local files, and pin the manifest | Chosen. With 5 s of retention and 400 ms for each request, the load finishes in 23 s |

## Partitions

A scan asked for one partition at a time. After its first miss it now requests all remaining tables, and then their
columns. The first scan of 1,000 one-row partitions, with 30 to 100 ms for each request and no file cache, took 3.8 s.
On f88bc2b it had not finished after 100 s. Each is one run on a loaded machine.
