# promtool test rules tests/alerts.yml
#
# The series of a node that is down do not go to 0. They end, which `stale` stands for.
rule_files: [../docs/alerts.yml]
tests:
  - name: all nodes are down
    interval: 1m
    input_series:
      - { series: 'up{job="hexad", instance="a"}', values: 1x5 0x20 }
      - { series: 'hexad_leader{instance="a"}', values: 1x5 stale }
    promql_expr_test:
      - { expr: &pages 'count by (alertname, shard, instance) (ALERTS{severity="page", alertstate="firing"})', eval_time: 5m }
      - { expr: *pages, eval_time: 8m, exp_samples: [{ labels: '{alertname="HexadClusterDown"}', value: 1 }] }

  - name: service discovery has dropped all nodes
    interval: 1m
    input_series:
      - { series: 'up{job="hexad", instance="a"}', values: 1x5 stale }
      - { series: 'up{job="another", instance="b"}', values: 1x20 }
    promql_expr_test:
      - { expr: *pages, eval_time: 8m, exp_samples: [{ labels: '{alertname="HexadClusterDown"}', value: 1 }] }

  - name: nodes answer, but none leads, and later none even says so
    interval: 1m
    input_series:
      - { series: 'up{job="hexad", instance="a"}', values: 1x20 }
      - { series: 'hexad_leader{instance="a"}', values: 0x5 stale }
    promql_expr_test:
      - { expr: *pages, eval_time: 2m, exp_samples: [{ labels: '{alertname="HexadNoLeader"}', value: 1 }] }
      - { expr: *pages, eval_time: 9m, exp_samples: [{ labels: '{alertname="HexadNoLeader"}', value: 1 }] }

  - name: all replicas of one shard are down, and another shard has been split
    interval: 1m
    input_series:
      - &up { series: 'up{job="hexad", instance="a"}', values: 1x200 }
      - &leads { series: 'hexad_leader{instance="a"}', values: 1x200 }
      - { series: 'hexad_shard_replicas{instance="a", shard="lost"}', values: 2x200 }
      - { series: 'hexad_replica_current{instance="b", shard="lost"}', values: 1x5 stale }
      - { series: 'hexad_replica_current{instance="c", shard="lost"}', values: 1x5 stale }
      - { series: 'hexad_shard_replicas{instance="a", shard="split"}', values: 2x5 stale }
      - { series: 'hexad_shard_replicas{instance="cut-off", shard="split"}', values: 2x200 }
      - { series: 'hexad_replica_current{instance="d", shard="split"}', values: 1x5 stale }
      - { series: 'hexad_replica_current{instance="e", shard="split"}', values: 1x5 stale }
    promql_expr_test:
      - { expr: *pages, eval_time: 5m }
      - { expr: *pages, eval_time: 8m, exp_samples: &lost [{ labels: '{alertname="HexadShardDown", shard="lost"}', value: 1 }] }
      - { expr: *pages, eval_time: 3h, exp_samples: *lost }

  - name: a node's first 500 or panic, after its first scrape and before it, but not an old one after a gap
    interval: 1m
    input_series:
      - *up
      - *leads
      - { series: 'hexad_http_responses_total{instance="a", status="500"}', values: 0x20 1x60 }
      - { series: 'hexad_http_responses_total{instance="b", status="500"}', values: _x21 1x15 stale _x15 1x30 }
      - { series: 'hexad_panics_total{instance="c"}', values: _x21 1x60 }
    promql_expr_test:
      - { expr: *pages, eval_time: 20m }
      - expr: *pages
        eval_time: 22m
        exp_samples:
          - { labels: '{alertname="HexadBug", instance="a"}', value: 1 }
          - { labels: '{alertname="HexadBug", instance="b"}', value: 1 }
          - { labels: '{alertname="HexadBug", instance="c"}', value: 1 }
      - { expr: *pages, eval_time: 35m }
      - { expr: *pages, eval_time: 56m }

  - name: a repair is stalled across a change of leader, and another is only queued
    interval: 1m
    input_series:
      - { series: 'hexad_shards_not_rebuilt{instance="a", cause="no-room"}', values: 1x5 stale }
      - { series: 'hexad_shards_not_rebuilt{instance="b", cause="no-room"}', values: _x7 1x10 stale }
      - { series: 'hexad_shards_not_rebuilt{instance="a", cause="no-ready-node"}', values: 1x3 stale }
      - { series: 'hexad_shards_not_rebuilt{instance="b", cause="queued"}', values: 2x70 }
    alert_rule_test:
      - { alertname: HexadRepairStalled, eval_time: 9m }
      - alertname: HexadRepairStalled
        eval_time: 11m
        exp_alerts:
          - exp_labels: { cause: no-room, severity: page }
            exp_annotations:
              summary: "Lost replicas are not being rebuilt: no-room. `hexad cluster status` says which, and what to do."
      - { alertname: HexadRepairStalled, eval_time: 22m }
      - { alertname: HexadRepairQueued, eval_time: 59m }
      - alertname: HexadRepairQueued
        eval_time: 61m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations:
              summary: Lost replicas have been waiting for other copies or for a split for an hour. See `hexad cluster status`.
