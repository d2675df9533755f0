# Prometheus alert rules. They assume that the job `tenure` scrapes every node of one cluster.
# A counter appears with its first event, which `increase` cannot see, hence `unless ... offset`.

groups:
  - name: tenure
    rules:
      - alert: TenureNoLeader
        expr: (sum(tenure_controller_leader) or vector(0)) != 1
        for: 30s
        annotations:
          summary: No controller leads, so no database can wake, fail over or move.
      - alert: TenureNodeDown
        expr: tenure_controller_down_nodes > 0 and on (instance) tenure_controller_leader == 1
        for: 1m
        annotations:
          summary: "Nodes of the role {{ $labels.role }} are down. Another failure may stop commits."
      - alert: TenureLinkFaulty
        expr: tenure_controller_faulty_links > 0 and on (instance) tenure_controller_leader == 1
        for: 1m
        annotations:
          summary: Links between nodes are cut or slow. `tenure node list` names them.
      - alert: TenureDatabasesDependOnOneZone
        expr: tenure_controller_databases_at_zone_risk > 0 and on (instance) tenure_controller_leader == 1
        for: 5m
        annotations:
          summary: "The loss of one zone would harm {{ $value }} databases. `tenure node list` says why."
      - alert: TenureNodeNotReady
        expr: tenure_node_ready == 0 or up{job="tenure"} == 0
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} is not ready. `tenure node list` says what it waits for."
      - alert: TenureClientsLosingWriters
        expr: >-
          increase(tenure_gateway_errors_total{sqlstate=~"08007|57P0[23]"}[5m]) > 0
          or (tenure_gateway_errors_total{sqlstate=~"08007|57P0[23]"}
          unless tenure_gateway_errors_total offset 5m)
          or increase(tenure_gateway_lost_requests_total{outcome="rolled_back"}[5m]) > 0
          or (tenure_gateway_lost_requests_total{outcome="rolled_back"}
          unless tenure_gateway_lost_requests_total offset 5m)
        annotations:
          summary: 'Clients of {{ $labels.instance }} got {{ or $labels.sqlstate "40001" }}.'
      - alert: TenureUploadsFailing
        expr: increase(tenure_page_server_maintenance_failures_total[5m]) > 0
        for: 10m
        annotations:
          summary: "{{ $labels.instance }} cannot use the object store, so writers will slow down."
      - alert: TenureAcceptorDiskFull
        expr: >-
          increase(tenure_acceptor_disk_full_total[5m]) > 0
          or (tenure_acceptor_disk_full_total unless tenure_acceptor_disk_full_total offset 5m)
        annotations:
          summary: "{{ $labels.instance }} acknowledges nothing until its disk has space."
