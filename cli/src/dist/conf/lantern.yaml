# One file describes the whole cluster. Every node and every operator machine has the same copy.
# docs/configuration.md lists all keys. Relative paths start at this file's directory.

# Created by 'lantern init'. docs/security.md says which files each machine needs.
secrets_directory: secrets

# Fixed when the cluster is initialized. Choose at least the number of store worker loops that a
# site will ever have, divided by replicas_per_site.
payment_shard_count: 12

# With 2, the loss of one store is repaired within its site.
replicas_per_site: 2

# Only if some merchants bypass the edges: each site's load balancer, which the witnesses then probe.
# sites:
#   a: {merchant_address: "10.1.0.10:443"}
#   b: {merchant_address: "10.2.0.10:443"}

# An address is host:port, or {listen: host:port, advertised: host:port} behind NAT.
#   peer      other nodes, over mutual TLS
#   admin     operator commands, the console and /metrics, over HTTPS with the admin token
#   merchant  the merchant API
# worker_count is the number of event loops. Leave a node a few more cores than that.
nodes:
  - name: a-gateway-1
    role: gateway
    location: a
    worker_count: 4
    data_directory: /var/lib/lantern/a-gateway-1
    peer: 10.1.0.11:7000
    admin: 10.1.0.11:7001
    merchant: 10.1.0.11:8443
  - name: a-gateway-2
    role: gateway
    location: a
    worker_count: 4
    data_directory: /var/lib/lantern/a-gateway-2
    peer: 10.1.0.12:7000
    admin: 10.1.0.12:7001
    merchant: 10.1.0.12:8443
  - name: a-store-1
    role: store
    location: a
    worker_count: 4
    data_directory: /var/lib/lantern/a-store-1
    peer: 10.1.0.21:7000
    admin: 10.1.0.21:7001
  - name: a-store-2
    role: store
    location: a
    worker_count: 4
    data_directory: /var/lib/lantern/a-store-2
    peer: 10.1.0.22:7000
    admin: 10.1.0.22:7001
  - name: a-store-3
    role: store
    location: a
    worker_count: 4
    data_directory: /var/lib/lantern/a-store-3
    peer: 10.1.0.23:7000
    admin: 10.1.0.23:7001

  - name: b-gateway-1
    role: gateway
    location: b
    worker_count: 4
    data_directory: /var/lib/lantern/b-gateway-1
    peer: 10.2.0.11:7000
    admin: 10.2.0.11:7001
    merchant: 10.2.0.11:8443
  - name: b-gateway-2
    role: gateway
    location: b
    worker_count: 4
    data_directory: /var/lib/lantern/b-gateway-2
    peer: 10.2.0.12:7000
    admin: 10.2.0.12:7001
    merchant: 10.2.0.12:8443
  - name: b-store-1
    role: store
    location: b
    worker_count: 4
    data_directory: /var/lib/lantern/b-store-1
    peer: 10.2.0.21:7000
    admin: 10.2.0.21:7001
  - name: b-store-2
    role: store
    location: b
    worker_count: 4
    data_directory: /var/lib/lantern/b-store-2
    peer: 10.2.0.22:7000
    admin: 10.2.0.22:7001
  - name: b-store-3
    role: store
    location: b
    worker_count: 4
    data_directory: /var/lib/lantern/b-store-3
    peer: 10.2.0.23:7000
    admin: 10.2.0.23:7001

  # The third location: exactly three witnesses, and at least one log replica.
  - name: witness-1
    role: witness
    location: third
    data_directory: /var/lib/lantern/witness-1
    peer: 10.3.0.31:7000
    admin: 10.3.0.31:7001
  - name: witness-2
    role: witness
    location: third
    data_directory: /var/lib/lantern/witness-2
    peer: 10.3.0.32:7000
    admin: 10.3.0.32:7001
  - name: witness-3
    role: witness
    location: third
    data_directory: /var/lib/lantern/witness-3
    peer: 10.3.0.33:7000
    admin: 10.3.0.33:7001
  - name: log-replica-1
    role: log-replica
    location: third
    worker_count: 2
    data_directory: /var/lib/lantern/log-replica-1
    peer: 10.3.0.41:7000
    admin: 10.3.0.41:7001
  - name: log-replica-2
    role: log-replica
    location: third
    worker_count: 2
    data_directory: /var/lib/lantern/log-replica-2
    peer: 10.3.0.42:7000
    admin: 10.3.0.42:7001

  # Merchants connect to the edges. Run at least two, anywhere outside both sites.
  - name: edge-1
    role: edge
    location: third
    worker_count: 4
    data_directory: /var/lib/lantern/edge-1
    peer: 10.3.0.11:7000
    admin: 10.3.0.11:7001
    merchant: 10.3.0.11:443
  - name: edge-2
    role: edge
    location: third
    worker_count: 4
    data_directory: /var/lib/lantern/edge-2
    peer: 10.3.0.12:7000
    admin: 10.3.0.12:7001
    merchant: 10.3.0.12:443

# One entry for each acquirer. Take the values from its contract: recovery relies on them, and a
# bound that is too short voids payments that could have been kept. See docs/acquirers.md.
acquirers:
  - name: a
    weight: 100                   # relative share of new payments
    max_latency_ms: 2000          # the longest that a healthy acquirer takes to answer
    max_request_age_ms: 0         # the age above which it declines a request; 0 if it has no limit
    connection:
      protocol: iso8583           # or http-json
      endpoints: {a: "10.4.0.1:9000", b: "10.4.0.1:9000"}   # as seen from each site
      server_name: acquirer.example.com                     # the name in its certificate
      ca_certificate: acquirer-ca.crt
    recovery:
      inquiries_per_second: 150   # for both sites together
      reversals_per_second: 300
      visibility_lag_ms: 0        # from its decision until an inquiry shows it
      reversal_key: reference     # or reference-and-card, transaction-id
      min_reversal_age_ms: 0
      early_reversal_blocks_original: true
    settlement:
      capture_kind: terminal      # or host
      # sale_kind: single-message # only for a host that permits no separate capture
      # compares_totals: true     # a host that refuses a close with other totals
      report_kind: transaction-list   # or none
      cutoff_time: "22:00"
      cutoff_zone: America/New_York
      drain_margin_ms: 300000     # a batch stops taking payments this long before the cutoff
