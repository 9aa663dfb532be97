# Example alerts for Prometheus. They expect every node to be scraped under the job `hexad`, one cluster to a job.
groups:
  - name: hexad
    rules:
      - alert: HexadNodeDown
        expr: up{job="hexad"} == 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Its replicas will be rebuilt, if its zone has other nodes."

      - alert: HexadClusterDown
        expr: absent(up{job="hexad"} == 1)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No node answers, or Prometheus knows of none.

      - alert: HexadNoLeader
        expr: absent(hexad_leader == 1) and on () up{job="hexad"} == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: Nobody leads the commit log, so nothing can be read or written.

      - alert: HexadNoVoterToSpare
        expr: sum(hexad_voter * hexad_ready) < scalar(floor(max_over_time(sum(hexad_voter)[1d:5m]) / 2)) + 2
        for: 5m
        labels: { severity: page }
        annotations:
          summary: One more voter's failure would stop the cluster. Restart nothing.

      # The leader's list of shards tells one that is down from one that has been split.
      - alert: HexadShardDown
        expr: max by (shard) (hexad_shard_replicas and on (instance) hexad_leader == 1) unless on (shard) hexad_replica_current == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Shard {{ $labels.shard }} has no current replica, so queries that need it fail.

      - alert: HexadShardShortOfReplicas
        expr: sum by (shard) (hexad_replica_current) < 2
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Shard {{ $labels.shard }} has fewer than two current replicas.

      # The series moves with the lead, so a short gap must not start the wait again.
      - alert: HexadRepairStalled
        expr: max by (cause) (last_over_time(hexad_shards_not_rebuilt{cause!="queued"}[3m])) > 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "Lost replicas are not being rebuilt: {{ $labels.cause }}. `hexad cluster status` says which, and what to do."

      - alert: HexadRepairQueued
        expr: max(last_over_time(hexad_shards_not_rebuilt{cause="queued"}[3m])) > 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: Lost replicas have been waiting for other copies or for a split for an hour. See `hexad cluster status`.

      - alert: HexadNodeNotReady
        expr: hexad_ready == 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has been catching up or cut off for a long time."

      - alert: HexadReplicaFaulty
        expr: hexad_replica_faulty == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot mend its replica of {{ $labels.shard }}. Look at its disk."

      - alert: HexadDiskFilling
        expr: predict_linear(hexad_disk_free_bytes[6h], 2 * 86400) < 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} will run out of disk within two days, and then refuse writes."

      - alert: HexadOverMemoryBudget
        expr: hexad_memory_resident_bytes > hexad_memory_budget_bytes
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} holds more than its budget, which is a bug in hexad."

      # The last two lines are for a bug that a node meets before it is first scraped.
      - alert: HexadBug
        expr: |
          count by (instance) (
            increase(hexad_panics_total[10m]) > 0 or increase(hexad_http_responses_total{status="500"}[10m]) > 0
            or (hexad_panics_total > 0 unless last_over_time(hexad_panics_total[1d] offset 10m))
            or (hexad_http_responses_total{status="500"} > 0 unless last_over_time(hexad_http_responses_total{status="500"}[1d] offset 10m))
          )
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} met a bug in hexad. Its log has the place."

      - alert: HexadRefusingRequests
        expr: sum(rate(hexad_http_responses_total{status=~"429|503|504"}[5m])) / sum(rate(hexad_http_responses_total[5m])) > 0.01
        for: 5m
        labels: { severity: page }
        annotations:
          summary: More than 1% of requests are refused or time out.

      - alert: HexadSlowQueries
        expr: histogram_quantile(0.99, sum by (le) (rate(hexad_request_duration_seconds_bucket{kind="query"}[5m]))) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: One query in a hundred takes more than a second. The slow-query log has their texts.
