# Prometheus alert rules for the conditions in docs/operations.md. List this file under `rule_files`, and scrape every
# node of a group in one job whose name starts with "caldera".
#
# Each node reports its own view of the group, and an isolated node sees all others as missing. A rule therefore names a
# node only if at least half of the scraped nodes agree. The exceptions are the rules about one connection or cable,
# and a duplicate process, which only the nodes of lower rank can see.
groups:
  - name: caldera
    rules:
      - record: caldera:node_state
        expr: avg by (job, node, state) (caldera_node_state) >= 0.5
      - record: caldera:node_absent
        expr: max by (job, node) (caldera:node_state{state=~"missing|refused"})

      - alert: CalderaScrapeFailed
        expr: up{job=~"caldera.*"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer, or cannot confirm its API keys. `caldera status` names the cause."

      - alert: CalderaGroupDown
        expr: |
          max by (job) (caldera_group_serving) == 0 unless max by (job) (caldera_group_state{state="draining"}) == 1
          or max by (job) (up{job=~"caldera.*"}) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No node accepts requests. `caldera status` names the cause."

      - alert: CalderaGroupDraining
        expr: max by (job) (caldera_group_state{state="draining"}) == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The group has refused new requests for an hour. Restart it, or run `caldera drain --cancel`."

      - alert: CalderaGroupReduced
        expr: avg by (job, node) (caldera_node_excluded) >= 0.5
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The group serves without {{ $labels.node }}. Repair it, because another failure may stop the group."

      # A process cannot count the epoch that its own death ends. `increase` extrapolates 4 to more than 4.
      - alert: CalderaGroupUnstable
        expr: max by (job) (increase(caldera_failed_epochs_total[15m]) + changes(caldera_start_time_seconds[15m])) >= 5
        labels: { severity: warning }
        annotations:
          summary: "The group stopped, or one node restarted, more than 4 times in 15 minutes. The nodes' logs have the reasons."

      - alert: CalderaDiskFull
        expr: avg by (job, node) (caldera_node_disk_full) >= 0.5
        labels: { severity: critical }
        annotations:
          summary: "The data volume of {{ $labels.node }} is nearly full, so new requests are refused. Free some space."

      - alert: CalderaNodeMissing
        expr: caldera:node_state{state="missing"}
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is unreachable. Check its service and the office network."

      - alert: CalderaNodeRefused
        expr: caldera:node_state{state="refused"}
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The version, cluster file or model of {{ $labels.node }} differs. `caldera status` says which."

      - alert: CalderaNodeLoading
        expr: caldera:node_state{state="loading"}
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has been loading for 30 minutes. Check its progress in `caldera status`."

      - alert: CalderaNodeStuck
        expr: caldera:node_state{state="stopping"} unless on (job, node) caldera_memory_faulty == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A disk write or a compute thread of {{ $labels.node }} does not return. Check its disk."

      # Both values are the node's own reports, and last until it restarts.
      - alert: CalderaMemoryErrors
        expr: max by (job, node) (caldera_memory_errors) > 0 unless on (job, node) caldera_memory_faulty == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has had a memory error. Test its memory, then restart it."

      - alert: CalderaMemoryFaulty
        expr: max by (job, node) (caldera_memory_faulty) == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} cannot repair its memory errors, and has left the group. `caldera status` says why."

      - alert: CalderaSumMismatches
        expr: max by (job) (caldera_sum_mismatches - min_over_time(caldera_sum_mismatches[1h])) > 0
        labels: { severity: warning }
        annotations:
          summary: "A step was repeated after a memory or CPU error. If it recurs, CalderaMemoryErrors names the node."

      - alert: CalderaNodeDuplicate
        expr: max by (job, node) (caldera_node_duplicate) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A second process uses the name {{ $labels.node }}. Stop one of the two."

      - alert: CalderaNodeStalling
        expr: avg by (job, node) (avg_over_time(caldera_node_excluded_from_steps[5m]) > bool 0.2) >= 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} keeps stalling, so the others compute its part. Look for other programs there."

      # The metric is 0 while the group is idle.
      - alert: CalderaNodeStraggler
        expr: avg by (job, node) (avg_over_time(caldera_node_straggler[5m]) > bool 0.2) >= 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} slows every step. Look for other programs there, or lower its `work_share`."

      - alert: CalderaNodeNotCovered
        expr: |
          max by (job, node) (caldera_node_covered) == 0
          and on (job) max by (job) (caldera_max_missing_nodes) > 0
          and on (job) min by (job) (caldera_group_state{state="serving"}) == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The others could not serve without {{ $labels.node }}. `caldera status` says why."

      - alert: CalderaNodesNotConnected
        expr: |
          caldera_node_connected == 0
          unless on (job, node) caldera:node_absent
          unless on (job, instance) avg by (job, instance) (caldera_node_connected) <= 0.5
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot reach {{ $labels.node }} over the office network, though others can."

      - alert: CalderaNetworkSlow
        expr: quantile by (job, node) (0.5, caldera_node_round_trip_seconds) > 0.02
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Round trips to {{ $labels.node }} on the office network exceed 20 ms. Check its port."

      - alert: CalderaCableDown
        expr: |
          max by (job, a, b) (caldera_link_up) == 0
          unless on (job, a) label_replace(caldera:node_absent, "a", "$1", "node", "(.*)")
          unless on (job, b) label_replace(caldera:node_absent, "b", "$1", "node", "(.*)")
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The cable between {{ $labels.a }} and {{ $labels.b }} is down. Reseat it, and check its addresses."

      - alert: CalderaCableSlow
        expr: max by (job, a, b) (caldera_link_slow) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The cable between {{ $labels.a }} and {{ $labels.b }} is slow. `caldera doctor` measures it."

      - alert: CalderaCableUnstable
        expr: |
          max by (job, a, b) (avg_over_time(caldera_link_disabled[10m])) > 0.5
          unless max by (job, a, b) (max_over_time(caldera_link_up[5m])) == 0
          unless max by (job, a, b) (caldera_link_slow) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The cable between {{ $labels.a }} and {{ $labels.b }} keeps failing, and is disabled. Replace it."
