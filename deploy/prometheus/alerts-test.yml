# Run with: promtool test rules alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy cluster
    interval: 1m
    input_series:
      - {series: 'up{job="hawser",instance="a"}', values: 1x22}
      - {series: 'hawser_cluster_servers{job="hawser",instance="a"}', values: 1x22}
      - {series: 'hawser_group_leading{job="hawser",instance="a",group="1"}', values: 1x22}
    promql_expr_test:
      - {expr: &firing 'count by (alertname, severity) (ALERTS{alertstate="firing"})', eval_time: 20m, exp_samples: []}

  - name: no server answers
    interval: 1m
    input_series:
      - {series: 'up{job="hawser",instance="a"}', values: 1 1 0x20}
      - {series: 'up{job="hawser",instance="b"}', values: 1 1 0x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="HawserServerDown",severity="warning"}', value: 2}
          - {labels: '{alertname="HawserClusterDown",severity="critical"}', value: 1}

  - name: all targets of one cluster vanish beside another cluster
    interval: 1m
    input_series:
      - {series: 'up{job="hawser",namespace="port",instance="a"}', values: 1 1 stale}
      - {series: 'up{job="hawser",namespace="test",instance="b"}', values: 1x22}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="HawserClusterDown",severity="critical"}', value: 1}]

  - name: a pending pod has no target
    interval: 1m
    input_series:
      - {series: 'hawser_cluster_servers{job="hawser",instance="a"}', values: 3 3 stale}
      - {series: 'hawser_cluster_servers{job="hawser",instance="b"}', values: 3x22}
      - {series: 'hawser_cluster_servers{job="hawser",instance="c"}', values: 3x22}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="HawserServersMissing",severity="warning"}', value: 1}]

  - name: a job is named as a PodMonitor names it
    interval: 1m
    input_series:
      - {series: 'hawser_disk_failed{job="port/hawser",instance="b"}', values: 1x22}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="HawserDiskFailed",severity="critical"}', value: 1}]

  - name: two clusters have one job's name
    interval: 1m
    input_series:
      - {series: 'hawser_group_leading{job="hawser",namespace="port",instance="a",group="1"}', values: 0x22}
      - {series: 'hawser_group_leading{job="hawser",namespace="test",instance="b",group="1"}', values: 1x22}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="HawserGroupHasNoLeader",severity="critical"}', value: 1}]

  - name: only gateways are left
    interval: 1m
    input_series:
      - {series: 'up{job="hawser",instance="gateway"}', values: 1x22}
      - {series: 'hawser_cluster_lost_groups{job="hawser",instance="gateway"}', values: 0 0 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="HawserGroupsOutOfReach",severity="critical"}', value: 1}]
