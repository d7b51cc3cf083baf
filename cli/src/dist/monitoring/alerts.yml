# Prometheus alert rules for every Lantern role. They expect one cluster, scraped as the job
# "lantern". Each runbook annotation is relative to the installation directory.
groups:
  - name: lantern-availability
    rules:
      - alert: LanternNotServing
        expr: |
          max(lantern_cluster_serving) == 0
            or (max(lantern_cluster_payments_served) == 0 unless max(lantern_cluster_recovery_hold) == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: >-
            Some or all payments are not served{{ with query "lantern_cluster_payments_served == 0" }}:
            {{ . | first | label "cause" }}{{ end }}
          runbook: docs/runbook.md#lanternnotserving
      - alert: LanternWitnessQuorumLost
        expr: max(lantern_witness_has_leader) == 0 or absent(lantern_witness_has_leader)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No witness has a leader, or none can be scraped"
          runbook: docs/runbook.md#lanternwitnessquorumlost
      - alert: LanternRecoveryHold
        expr: max(lantern_cluster_recovery_hold) == 1
        labels: {severity: critical}
        annotations:
          summary: "Payments and settlement are suspended until an operator reviews the reconciliation"
          runbook: docs/runbook.md#lanternrecoveryhold
      - alert: LanternEpochChanged
        expr: max(lantern_cluster_epoch) > min(min_over_time(lantern_cluster_epoch[15m]))
        labels: {severity: warning}
        annotations:
          summary: "A takeover or switchover happened in the last 15 minutes"
          runbook: docs/runbook.md#lanternepochchanged
      - alert: LanternPaymentsRefused
        expr: |
          sum(rate(lantern_gateway_responses_total{status=~"429|503"}[2m]) and on (instance) lantern_gateway_lease_epoch > 0)
            / sum(rate(lantern_gateway_responses_total[2m]) and on (instance) lantern_gateway_lease_epoch > 0)
            > 0.01
          or sum(rate(lantern_edge_responses_total{status=~"429|503"}[2m])) / sum(rate(lantern_edge_responses_total[2m])) > 0.01
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "The edges or the active site refuse more than 1% of requests"
          runbook: docs/runbook.md#lanternpaymentsrefused
      - alert: LanternServerErrors
        expr: increase(lantern_gateway_responses_total{status="500"}[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} answered with status 500"
          runbook: docs/runbook.md#lanternservererrors
      - alert: LanternHighLatency
        expr: histogram_quantile(0.99, sum by (le) (rate(lantern_gateway_added_latency_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of the added latency is above 250 ms"
          runbook: docs/runbook.md#lanternhighlatency
  - name: lantern-ingress
    rules:
      - alert: LanternEdgeDown
        expr: max by (node) (lantern_node_healthy{role="edge"}) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The edge {{ $labels.node }} is down"
          runbook: docs/runbook.md#lanternedgedown
      - alert: LanternSingleEdge
        expr: sum(max by (node) (lantern_node_healthy{role="edge"})) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Only one edge is running"
          runbook: docs/runbook.md#lanternsingleedge
      - alert: LanternEdgeCutOff
        expr: |
          lantern_edge_reachable_gateways == 0
            and on (site) max by (site) (lantern_site_live_gateways) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches no gateway of site {{ $labels.site }}"
          runbook: docs/runbook.md#lanternedgecutoff
      - alert: LanternRequestsHeld
        expr: min_over_time(lantern_edge_held_requests[30s]) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has been holding requests for a minute"
          runbook: docs/runbook.md#lanternrequestsheld
      - alert: LanternConnectionsNearLimit
        expr: |
          lantern_edge_connections / lantern_edge_max_connections > 0.7
            or lantern_gateway_connections / lantern_gateway_max_connections > 0.7
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has over 70% of its limit of merchant connections"
          runbook: docs/runbook.md#lanternconnectionsnearlimit
  - name: lantern-redundancy
    rules:
      - alert: LanternNodeUnhealthy
        expr: max by (node, role, location) (lantern_node_healthy{role!="edge"}) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} {{ $labels.node }} is silent or reports a fault"
          runbook: docs/runbook.md#lanternnodeunhealthy
      - alert: LanternNodeSlow
        expr: max by (node, role, location) (max_over_time(lantern_node_slow[2m])) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} {{ $labels.node }} is much slower than its peers"
          runbook: docs/runbook.md#lanternnodeslow
      - alert: LanternActiveSiteSlow
        expr: max by (site) (lantern_site_slow * lantern_site_active) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} is slow, and the epoch has not left it"
          runbook: docs/runbook.md#lanternactivesiteslow
      - alert: LanternScrapeFailing
        expr: up{job="lantern"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}"
          runbook: docs/runbook.md#lanternscrapefailing
      - alert: LanternStandbyOutOfSync
        expr: max(lantern_cluster_standby_in_sync) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The standby site lacks an in-sync replica of some shard"
          runbook: docs/runbook.md#lanternstandbyoutofsync
      - alert: LanternStandbyCannotServe
        expr: max(lantern_cluster_standby_can_take_over) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: >-
            The standby cannot take over{{ with query "lantern_cluster_standby_can_take_over == 0" }}:
            {{ . | first | label "cause" }}{{ end }}
          runbook: docs/runbook.md#lanternstandbycannotserve
      - alert: LanternNotFullyReplicated
        expr: max(lantern_cluster_fully_replicated) == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A replica has been out of sync for 30 minutes"
          runbook: docs/runbook.md#lanternnotfullyreplicated
      - alert: LanternRebuildLacksSpace
        expr: max by (node) (lantern_node_rebuild_lacks_space) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} has no room to rebuild a replica"
          runbook: docs/runbook.md#lanternrebuildlacksspace
      - alert: LanternSiteRetired
        expr: max(lantern_cluster_site_retired) == 1
        labels: {severity: warning}
        annotations:
          summary: "The cluster runs on one location"
          runbook: docs/runbook.md#lanternsiteretired
      - alert: LanternJournalTailNearQuota
        expr: |
          sum by (instance) (lantern_shard_journal_bytes)
            / on (instance) lantern_journal_tail_quota_bytes > 0.5
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has used half of the journal quota for an absent site"
          runbook: docs/runbook.md#lanternjournaltailnearquota
      - alert: LanternArchiveStale
        expr: min(lantern_archive_age_seconds) > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No archive has been able to restore the whole ledger for 10 minutes, or no archiver reports"
          runbook: docs/runbook.md#lanternarchivestale
      - alert: LanternDiskStalled
        expr: lantern_journal_stall_seconds > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A journal write on {{ $labels.instance }} has not completed for over a second"
          runbook: docs/runbook.md#lanterndiskstalled
      - alert: LanternStorageCorruption
        expr: lantern_storage_corruptions_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found a corrupt replica"
          runbook: docs/runbook.md#lanternstoragecorruption
      - alert: LanternUnreadableRecord
        expr: max by (reference) (lantern_unreadable_record) == 1
        labels: {severity: warning}
        annotations:
          summary: "The record with reference {{ $labels.reference }} cannot be read"
          runbook: docs/runbook.md#lanternunreadablerecord
      - alert: LanternKeyFiltersShortened
        expr: lantern_storage_key_filter_ratio < 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks memory for its whole key filters"
          runbook: docs/runbook.md#lanternkeyfiltersshortened
      - alert: LanternColdStorageFailing
        expr: sum by (instance) (increase(lantern_cold_storage_failures_total[15m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use its cold storage, or found an object lost"
          runbook: docs/runbook.md#lanterncoldstoragefailing
      - alert: LanternHistoryIncomplete
        expr: max by (instance) (lantern_shard_history_incomplete) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has lacked sealed segments for 5 minutes"
          runbook: docs/runbook.md#lanternhistoryincomplete
      - alert: LanternPeerUnreachable
        expr: |
          count by (peer) (lantern_peer_reachable == 0)
            and on (peer) label_replace(max by (node) (lantern_node_healthy) == 1, "peer", "$1", "node", "(.*)")
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} is healthy, but some nodes cannot reach it"
          runbook: docs/runbook.md#lanternpeerunreachable
      - alert: LanternPeerMessagesDropped
        expr: rate(lantern_peer_dropped_messages_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A link from {{ $labels.instance }} is saturated"
          runbook: docs/runbook.md#lanternpeermessagesdropped
      - alert: LanternCertificateExpiring
        expr: lantern_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 30 days"
          runbook: docs/runbook.md#lanterncertificateexpiring
      - alert: LanternClockWrong
        expr: abs(lantern_clock_error_seconds) > 2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The system clock of {{ $labels.instance }} is wrong"
          runbook: docs/runbook.md#lanternclockwrong
      - alert: LanternHeapNearlyFull
        expr: jvm_memory_used_bytes{job="lantern", area="heap"} / jvm_memory_max_bytes > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The heap of {{ $labels.instance }} has been over 90% full for 10 minutes"
          runbook: docs/runbook.md#lanternheapnearlyfull
  - name: lantern-acquirers
    rules:
      - alert: LanternAcquirerUnreachable
        expr: lantern_acquirer_connected_loops == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach acquirer {{ $labels.acquirer }}"
          runbook: docs/runbook.md#lanternacquirerunreachable
      - alert: LanternAcquirerDegraded
        expr: min by (acquirer) (avg_over_time(lantern_acquirer_weight_ratio[1m])) < 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Acquirer {{ $labels.acquirer }} is slow or failing, and has {{ $value | humanizePercentage }} of its weight"
          runbook: docs/runbook.md#lanternacquirerdegraded
      - alert: LanternAcquirerFailing
        expr: max by (acquirer) (avg_over_time(lantern_acquirer_error_ratio[1m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Acquirer {{ $labels.acquirer }} fails {{ $value | humanizePercentage }} of its authorizations"
          runbook: docs/runbook.md#lanternacquirerfailing
  - name: lantern-settlement
    rules:
      - alert: LanternInDoubtBacklog
        expr: max by (acquirer) (lantern_settlement_in_doubt_operations) > 10
        for: 4m
        labels: {severity: critical}
        annotations:
          summary: "Operations at acquirer {{ $labels.acquirer }} have been in doubt for 4 minutes"
          runbook: docs/runbook.md#lanternindoubtbacklog
      - alert: LanternDeferredBacklog
        expr: |
          max by (acquirer) (lantern_settlement_oldest_deferred_age_seconds) > 3600
            or max by (acquirer) (lantern_settlement_deferred_operations) > 20000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Captures or refunds are waiting for acquirer {{ $labels.acquirer }}"
          runbook: docs/runbook.md#lanterndeferredbacklog
      - alert: LanternCutoffAtRisk
        expr: max by (acquirer) (lantern_settlement_cutoff_at_risk) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The voids or the batch of acquirer {{ $labels.acquirer }} may miss its cutoff"
          runbook: docs/runbook.md#lanterncutoffatrisk
      - alert: LanternBatchCloseStuck
        expr: max by (acquirer) (lantern_settlement_batch_closing) == 1
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "A close at acquirer {{ $labels.acquirer }} has run for 20 minutes"
          runbook: docs/runbook.md#lanternbatchclosestuck
      - alert: LanternSettlementMissed
        expr: |
          max by (acquirer) (lantern_settlement_settled_batches)
            == max by (acquirer) (lantern_settlement_settled_batches offset 26h)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No batch of acquirer {{ $labels.acquirer }} has settled for 26 hours"
          runbook: docs/runbook.md#lanternsettlementmissed
      - alert: LanternSettlementExceptions
        expr: max by (acquirer) (lantern_settlement_open_exceptions) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The records of acquirer {{ $labels.acquirer }} differ from the ledger"
          runbook: docs/runbook.md#lanternsettlementexceptions
