# Example Prometheus rules. They expect one job named turntable, with every node's http_port as a target.
groups:
  - name: turntable
    rules:
      - alert: TurntableNodeDown
        expr: up{job="turntable"} == 0 or turntable_healthy == 0
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} does not serve. Its /health and its log say why."
      - alert: TurntableCatalogHasNoLeader
        expr: (sum(turntable_catalog_leader) or vector(0)) == 0
        for: 30s
        annotations:
          summary: No statement can run. See docs/operate/recovery.md.
      - alert: TurntableCatalogMemberMissing
        expr: max by (health) (turntable_catalog_members{health!="up"}) > 0
        for: 2m
        annotations:
          summary: "A member is {{ $labels.health }}. A restart of another may stop the service for as long as it takes."
      - alert: TurntableCatalogMemberOut
        expr: max(turntable_catalog_members_out) > 0
        for: 5m
        annotations:
          summary: A member has been taken out of the voters. Start it, or replace it. The catalog bears one fault less until then.
      - alert: TurntableAdoptedTableError
        expr: max(turntable_adopted_table_errors) > 0
        for: 1m
        annotations:
          summary: An adopted table lacks changes that its source has. The view turntable.adopted says why.
      - alert: TurntableDiskFilling
        expr: turntable_disk_free_bytes / turntable_disk_size_bytes < 0.15
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} has under 15% of its disk free."
      - alert: TurntableOldSnapshot
        expr: turntable_oldest_snapshot_seconds > 3600
        annotations:
          summary: "Session {{ $labels.pid }} keeps its database's old files. Look it up in pg_stat_activity, and end it with pg_terminate_backend."
      - alert: TurntableTailsFilling
        expr: max(turntable_catalog_tail_bytes / turntable_catalog_tail_limit_bytes) > 0.6
        for: 1m
        annotations:
          summary: Flushes are behind, and writes will be refused. Check the blob nodes and the controller.
      - alert: TurntableBackupBehind
        expr: turntable_backup_lag_seconds > 10
        for: 30s
        annotations:
          summary: The continuous backup is over 10 s behind. Run turntable backup --status.
      - alert: TurntableBackupFailing
        expr: turntable_backup_failing == 1
        for: 5m
        annotations:
          summary: The continuous backup keeps failing. Run turntable backup --status.
      - alert: TurntableBackupUnattended
        expr: absent(turntable_backup_lag_seconds) and on () count(last_over_time(turntable_backup_lag_seconds[1d])) > 0
        for: 1m
        annotations:
          summary: No controller ships the continuous backup. Start one, unless you stopped the backup.
      - alert: TurntableBackupGap
        expr: time() - turntable_backup_last_gap_time_seconds < 3600
        annotations:
          summary: Some recent times cannot be restored. turntable backup --status lists them.
      - alert: TurntableConnectionsRunningOut
        expr: turntable_sessions / turntable_session_limit > 0.9
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} is near its limit. Add a proxy."
      - alert: TurntableSlowStatements
        expr: histogram_quantile(0.99, sum by (le) (rate(turntable_statement_seconds_bucket[5m]))) > 0.1
        for: 10m
        annotations:
          summary: More than one statement in a hundred takes over 100 ms.
      - alert: TurntableStatementsRefused
        expr: sum(rate(turntable_errors_total{sqlstate=~"40001|53..."}[5m])) > 0.01 * sum(rate(turntable_statement_seconds_count[5m]))
        for: 5m
        annotations:
          summary: More than one statement in a hundred meets a conflict, an outage or overload.
      # A code has no series until its first error, which increase() alone would miss.
      - alert: TurntableInternalErrors
        expr: >
          increase(turntable_errors_total{sqlstate=~"XX...|08007"}[10m]) > 0
          or (turntable_errors_total{sqlstate=~"XX...|08007"} unless turntable_errors_total offset 10m)
        annotations:
          summary: "Clients of {{ $labels.instance }} got {{ $labels.sqlstate }}. Read its log, and run turntable check."
