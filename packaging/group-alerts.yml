# Prometheus alert rules for a cluster of several groups, in addition to alerts.yml. Scrape each group in its own job,
# whose name starts with "caldera". The rules combine all jobs, so give each cluster its own `cluster` label.
#
# A node that cannot reach the store reports every group and store node as absent, so one report of presence suffices.
groups:
  - name: caldera-groups
    rules:
      - alert: CalderaStoreDown
        # Without the store, no node can confirm the monitoring key, so every scrape fails.
        expr: max by (cluster) (caldera_store_serving) == 0 or max by (cluster) (up{job=~"caldera.*"}) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The store does not serve, so no group gets requests. Start a majority of its nodes."

      - alert: CalderaStoreReduced
        expr: max by (cluster, node) (caldera_store_member) == 0 and on (cluster) max by (cluster) (caldera_store_serving) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The store serves without {{ $labels.node }}. Repair it, because the store needs a majority."

      - alert: CalderaGroupNotComputing
        expr: max by (cluster, group) (caldera_group_computing) == 0 and on (cluster) max by (cluster) (caldera_store_serving) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.group }} gets no requests. Check its nodes, its model and its path to the store."

      - alert: CalderaStoreDraining
        expr: max by (cluster) (caldera_store_draining) == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The cluster has refused new requests for an hour. Run `caldera drain --cancel`."
