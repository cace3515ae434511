# Unit tests for promtool. Time starts at 0, so a timestamp of 1 is the start of the test.
rule_files: [../../../deploy/monitoring/alerts.yml]
evaluation_interval: 1h
tests:
  - interval: 1h
    input_series:
      # upgraded starts its first scrub on day 29, stuck never ends its first, and old ended its last on day 0.
      - {series: 'coset_scrub_timestamp_seconds{server="upgraded"}', values: 0x800}
      - {series: 'coset_scrub_pass_start_timestamp_seconds{server="upgraded"}', values: 2505600x800}
      - {series: 'coset_scrub_timestamp_seconds{server="stuck"}', values: 0x800}
      - {series: 'coset_scrub_pass_start_timestamp_seconds{server="stuck"}', values: 1x800}
      - {series: 'coset_scrub_timestamp_seconds{server="old"}', values: 1x800}
      - {series: 'coset_scrub_pass_start_timestamp_seconds{server="old"}', values: 2505600x800}
      - {series: coset_audit_unexported_records, values: 49999999 50000000}
      - {series: coset_retired_disk_exposed_indexes, values: 5 6}
      - {series: coset_renewal_idle_seconds, values: 259199 259200}
    alert_rule_test:
      - {alertname: CosetRenewalStalled, eval_time: 0h}
      - alertname: CosetRenewalStalled
        eval_time: 1h
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: The renewal of shares has made no progress for 3 days. Run coset doctor.}
      - alertname: CosetScrubOverdue
        eval_time: 31d
        exp_alerts:
          - exp_labels: {severity: warning, server: old}
            exp_annotations: {summary: old has shares that were last checked more than 30 days ago.}
          - exp_labels: {severity: warning, server: stuck}
            exp_annotations: {summary: stuck has shares that were last checked more than 30 days ago.}
      - {alertname: CosetAuditLogNotExported, eval_time: 0h}
      - alertname: CosetAuditLogNotExported
        eval_time: 1h
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "50M audit records are not exported, and the log keeps 100 million. Export them with coset admin audit-log."}
      - {alertname: CosetRetiredDisksExposeFiles, eval_time: 0h}
      - alertname: CosetRetiredDisksExposeFiles
        eval_time: 1h
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Retired disks hold 6 share indexes of one file. Destroy them, and record that with coset admin retired-disks."}
