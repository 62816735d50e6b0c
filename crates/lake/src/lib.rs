//! Manifests, log files, page images, pins and the file cache.
