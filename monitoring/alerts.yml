# Prometheus alert rules. They expect one scrape job for each cluster, with a name that starts with
# "lakeshared", and the targets from docs/monitoring.md.
groups:
  - name: lakeshared
    rules:
      - alert: LakesharedNodeDown
        expr: up{job=~"lakeshared.*"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: LakesharedNodeUnhealthy
        expr: lakeshared_healthy == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is unhealthy. Its /health page names the cause."
      - alert: LakesharedNoWriter
        expr: >
          count by (job) (up{job=~"lakeshared.*"})
          unless on (job) lakeshared_applied_lsn{role="writer"}
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No writer of {{ $labels.job }} takes transactions."
      - alert: LakesharedFewLogNodes
        expr: sum by (job) (lakeshared_healthy{role="log"}) < 3
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.job }} has fewer than three healthy log nodes."
      - alert: LakesharedApplyLag
        expr: >
          max by (job) (lakeshared_committed_lsn)
          - on (job) group_right lakeshared_applied_lsn > 256 * 2^20
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is more than 256 MiB behind the log."
      - alert: LakesharedPublicationStalled
        expr: >
          max by (job, shard) (lakeshared_published_lsn)
          < on (job) group_left max by (job) (lakeshared_committed_lsn offset 10m) - 16 * 2^20
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Shard {{ $labels.shard }} has not published WAL that is ten minutes old."
      - alert: LakesharedDiskAlmostFull
        expr: lakeshared_disk_free_bytes / lakeshared_disk_size_bytes < 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.node }} is more than 90% full."
      - alert: LakesharedScansFail
        expr: rate(lakeshared_scan_errors_total[5m]) + rate(lakeshared_scan_overloads_total[5m]) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Scans on {{ $labels.node }} fail or are rejected."
      - alert: LakesharedWraparoundRisk
        expr: lakeshared_sql_oldest_xid_age{role="writer"} > 1e9
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Vacuum is a billion transactions behind. Writes stop at about two billion."
