"""Random schemas, writes and queries that compare columnar scans with the page path."""
