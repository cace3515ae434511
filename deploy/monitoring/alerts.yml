# Prometheus alert rules. They expect the servers to be scraped under the job name "coset".
groups:
  - name: coset
    rules:
      - alert: CosetServerDown
        expr: up{job="coset"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down. Start or replace it."
      - alert: CosetServerNotReady
        expr: coset_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} has not reached the catalog and serves no client."
      - alert: CosetNoCatalogLeader
        expr: sum(coset_catalog_leader) == 0 or absent(coset_catalog_leader)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The catalog has no leader, so writes are refused."
      - alert: CosetCatalogVotersMissing
        expr: sum(coset_catalog_voter) < 10
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value }} of 10 catalog voters are up."
      - alert: CosetLowMargin
        expr: min by (group) (coset_group_minimum_margin) < 3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A file of group {{ $labels.group }} has margin {{ $value }}. Stop no more servers."
      - alert: CosetGroupDown
        expr: max(coset_down_groups) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups have no server that is up. coset status names them."
      - alert: CosetRepairStalled
        expr: max by (group) (coset_group_repair_stalled) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The repair of group {{ $labels.group }} is stalled. coset status gives the reason."
      - alert: CosetRepairLate
        expr: max by (group) (coset_group_repair_late) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The rebuild of group {{ $labels.group }} will miss its deadline. coset status names what limits it."
      - alert: CosetDiskFailed
        expr: coset_disk_failed == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.server }} has failed. coset doctor gives the error."
      - alert: CosetDiskSlow
        expr: coset_disk_service_time_seconds > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.server }} takes {{ $value | humanizeDuration }} per operation."
      - alert: CosetDiskFull
        expr: coset_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.server }} refuses writes for lack of space."
      - alert: CosetLowDiskSpace
        expr: coset_disk_free_bytes / coset_disk_size_bytes < 0.15
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} has {{ $value | humanizePercentage }} free, too little to take over from a lost group."
      - alert: CosetCorruptShares
        expr: increase(coset_corrupt_shares_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} dropped corrupt shares. Check its disk."
      - alert: CosetWrongSharesReported
        expr: increase(coset_reported_shares_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A client found wrong shares on {{ $labels.server }}. Run coset admin check on the file."
      - alert: CosetInconsistentSegments
        expr: max(coset_group_inconsistent_segments) > 0
        labels: {severity: critical}
        annotations:
          summary: "The shares of {{ $value }} segments contradict each other. Run coset admin check --reported, and stop no server."
      - alert: CosetScrubOverdue
        # Until a server has completed a scrub, the age is that of its first one.
        expr: time() - (coset_scrub_timestamp_seconds > 0 or coset_scrub_pass_start_timestamp_seconds > 0) > 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} has shares that were last checked more than 30 days ago."
      - alert: CosetRetiredDisksExposeFiles
        expr: max(max_over_time(coset_retired_disk_exposed_indexes[5m])) >= 6
        labels: {severity: warning}
        annotations:
          summary: "Retired disks hold {{ $value }} share indexes of one file. Destroy them, and record that with coset admin retired-disks."
      - alert: CosetRenewalStalled
        expr: max(max_over_time(coset_renewal_idle_seconds[5m])) >= 3 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The renewal of shares has made no progress for 3 days. Run coset doctor."
      - alert: CosetAuditLogNotExported
        expr: max(coset_audit_unexported_records) >= 50e6
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} audit records are not exported, and the log keeps 100 million. Export them with coset admin audit-log."
      - alert: CosetCertificateExpiring
        expr: coset_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.server }} expires within 30 days."
      - alert: CosetOldConfiguration
        expr: coset_config_serial < scalar(max(coset_config_serial))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} lacks the newest signed configuration and its revocations."
      - alert: CosetOverloaded
        expr: rate(coset_overload_refusals_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} refuses requests because of overload."
