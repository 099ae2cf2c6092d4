# Alerts for Hawser's servers. Each cluster is one job, whose name has "hawser" in it, in one namespace if it has any.
# The limits on times suit servers with local SSDs in one site. Keep each expr on one line, where MonitoringTest reads it.
groups:
  - name: hawser
    rules:
      - alert: HawserClusterDown
        expr: count by (namespace, job) (last_over_time(up{job=~".*hawser.*"}[1d])) unless count by (namespace, job) (up{job=~".*hawser.*"} == 1)
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "No server of {{ $labels.job }} answers"
          description: "Start them all. If the cluster is gone for good, this ends after a day."

      - alert: HawserGroupsOutOfReach
        expr: min by (namespace, job) (hawser_cluster_lost_groups{job=~".*hawser.*"}) > 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "No server of {{ $labels.job }} reaches all groups"
          description: "Some shares are unavailable. hawser status says which servers to start."

      - alert: HawserServersMissing
        expr: count by (namespace, job) (hawser_cluster_servers{job=~".*hawser.*"}) < max by (namespace, job) (hawser_cluster_servers{job=~".*hawser.*"})
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "Only {{ $value }} servers of {{ $labels.job }} report"
          description: "hawser status names the others. Look for a pod that is pending."

      - alert: HawserServerDown
        expr: up{job=~".*hawser.*"} == 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: "Start it, or replace it. Until then its groups survive one failure fewer."

      - alert: HawserServerNotReady
        expr: hawser_ready{job=~".*hawser.*"} == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is not ready"
          description: "Run hawser status, and restart no other server meanwhile."

      - alert: HawserGroupHasNoLeader
        expr: sum by (namespace, job, group) (hawser_group_leading{job=~".*hawser.*"}) == 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: "Group {{ $labels.group }} has no leader"
          description: "Its shares are unavailable. hawser status says what it waits for."

      - alert: HawserReplicaFarBehind
        expr: hawser_group_applied_index{job=~".*hawser.*"} < on (namespace, job, group) group_left max by (namespace, job, group) (min_over_time(hawser_group_overdue_index{job=~".*hawser.*"}[2m]))
        for: 3m
        labels:
          severity: warning
        annotations:
          summary: "Group {{ $labels.group }} is far behind on {{ $labels.instance }}"
          description: "Unless the replica is being moved there, check the disk, network and load of that server."

      - alert: HawserReplicaDamaged
        expr: hawser_group_incomplete{job=~".*hawser.*"} == 1
        labels:
          severity: critical
        annotations:
          summary: "Group {{ $labels.group }} has dropped damaged data on {{ $labels.instance }}"
          description: "Check that disk. If the group has no leader, see 'When most replicas are damaged' in the operations guide."

      - alert: HawserDiskFailed
        expr: hawser_disk_failed{job=~".*hawser.*"} == 1
        labels:
          severity: critical
        annotations:
          summary: "The disk of {{ $labels.instance }} has failed"
          description: "Its replicas have stopped. Make room or replace the disk, and restart the server."

      - alert: HawserDiskHangs
        expr: hawser_disk_hangs{job=~".*hawser.*"} == 1
        labels:
          severity: critical
        annotations:
          summary: "The disk of {{ $labels.instance }} hangs"
          description: "Check the disk, and restart no other server meanwhile."

      - alert: HawserDiskFilling
        expr: disk_free_bytes{job=~".*hawser.*"} / disk_total_bytes{job=~".*hawser.*"} < 0.15
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "The disk of {{ $labels.instance }} is over 85% full"
          description: "A full disk stops all replicas on that server."

      - alert: HawserHeapFilling
        expr: hawser_heap_data_ratio{job=~".*hawser.*"} >= 0.4
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "Data takes 40% or more of the heap of {{ $labels.instance }}"
          description: "From 50%, writes that grow the data are refused. Delete some, raise 'memory', or add servers."

      - alert: HawserCommitsInDoubt
        expr: max by (namespace, job, group) (hawser_group_in_doubt{job=~".*hawser.*"}) > 0
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: "Group {{ $labels.group }} has commits in doubt"
          description: "Their objects cannot be read. Bring back the group that hawser status says they wait for."

      - alert: HawserSlowFsync
        expr: histogram_quantile(0.99, sum by (namespace, job, instance, le) (rate(hawser_log_fsync_seconds_bucket{job=~".*hawser.*"}[5m]))) > 0.05
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "One fsync in 100 takes over 50 ms on {{ $labels.instance }}"
          description: "Commits wait for it. See what else uses that disk."

      - alert: HawserSlowCommits
        expr: histogram_quantile(0.99, sum by (namespace, job, instance, le) (rate(hawser_gateway_commit_seconds_bucket{job=~".*hawser.*"}[5m]))) > 0.2
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "One commit in 100 takes over 200 ms at {{ $labels.instance }}"
          description: "Compare the times of rounds and fsyncs, and look at the backlog of the loops."

      - alert: HawserCommitsRefused
        expr: sum by (namespace, job) (rate(hawser_gateway_attempts_total{job=~".*hawser.*", outcome="refused"}[5m])) / sum by (namespace, job) (rate(hawser_gateway_attempts_total{job=~".*hawser.*"}[5m])) > 0.01
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "Over 1% of attempts are refused"
          description: "The cause is overload, a group without a leader, or missing rights."

      - alert: HawserFrequentElections
        expr: max by (namespace, job, group) (changes(hawser_group_term{job=~".*hawser.*"}[30m])) > 10
        labels:
          severity: warning
        annotations:
          summary: "Group {{ $labels.group }} keeps changing its leader"
          description: "Look for pauses of the servers, and for loss on the network between them."

      - alert: HawserSlowSubscriber
        expr: hawser_gateway_slowest_lag_seconds{job=~".*hawser.*"} > 10
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "A client of {{ $labels.instance }} is over 10 s behind"
          description: "Only its own view suffers. hawser status names it."

      - alert: HawserConsumerFallsBehind
        expr: min by (namespace, job, consumer) (hawser_consumer_retention_used_ratio{job=~".*hawser.*"}) >= 0.5
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "Consumer {{ $labels.consumer }} is behind by over half of the history that is kept"
          description: "It misses commits once that is used up. Start it, raise history.size and history.seconds, or remove it."

      - alert: HawserHistoryShortened
        expr: hawser_history_shortened{job=~".*hawser.*"} == 1
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} keeps less history than it is set to"
          description: "Its disk is nearly full or failing. hawser status says which, and whether writes are refused for a consumer's sake."

      - alert: HawserManyRefusals
        expr: rate(hawser_gateway_access_total{job=~".*hawser.*", kind=~"refused_login|forbidden_request"}[5m]) > 1
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} keeps turning somebody away ({{ $labels.kind }})"
          description: "Its log has the identities and addresses."

      - alert: HawserCertificateExpires
        expr: hawser_certificate_left_seconds{job=~".*hawser.*"} < 30 * 86400
        labels:
          severity: warning
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days"
          description: "Nobody can connect after that. Renew it as the operations guide says."
