# Unit tests for promtool. Each case is evaluated at minute 1620, after 27 hours.
rule_files: [../../../dist/monitoring/alerts.yml]
tests:
  # A healthy cluster with an old takeover, a refusing standby, and a close and a backlog that began
  # minutes ago.
  - interval: 1m
    input_series:
      - {series: 'lantern_cluster_serving', values: 1x2000}
      - {series: 'lantern_cluster_payments_served', values: 1x2000}
      - {series: 'lantern_witness_has_leader', values: 1x2000}
      - {series: 'lantern_cluster_recovery_hold', values: 0x2000}
      - {series: 'lantern_cluster_epoch', values: 1x1500 2x499}
      - {series: 'lantern_gateway_lease_epoch{instance="active"}', values: 1x2000}
      - {series: 'lantern_gateway_lease_epoch{instance="standby"}', values: 0x2000}
      - {series: 'lantern_gateway_responses_total{instance="active", status="200"}', values: 0+1000x2000}
      - {series: 'lantern_gateway_responses_total{instance="active", status="503"}', values: 0+5x2000}
      - {series: 'lantern_gateway_responses_total{instance="standby", status="503"}', values: 0+500x2000}
      - {series: 'lantern_gateway_responses_total{instance="active", status="500"}', values: 3x2000}
      - {series: 'lantern_gateway_added_latency_seconds_bucket{le="0.25"}', values: 0+995x2000}
      - {series: 'lantern_gateway_added_latency_seconds_bucket{le="0.5"}', values: 0+1000x2000}
      - {series: 'lantern_gateway_added_latency_seconds_bucket{le="+Inf"}', values: 0+1000x2000}
      - {series: 'lantern_node_healthy{node="a-store-1", role="store", location="a"}', values: 1x2000}
      - {series: 'lantern_node_slow{node="a-store-1", role="store", location="a"}', values: 0x1617 1 0x381}
      - {series: 'lantern_site_slow{site="a"}', values: 1x2000}
      - {series: 'lantern_site_active{site="a"}', values: 0x2000}
      - {series: 'lantern_node_healthy{node="b-store-1", role="store", location="b"}', values: 1x2000}
      - {series: 'lantern_peer_reachable{peer="b-store-1"}', values: 1x2000}
      - {series: 'up{job="lantern"}', values: 1x2000}
      - {series: 'lantern_cluster_standby_in_sync', values: 1x2000}
      - {series: 'lantern_cluster_standby_can_take_over', values: 1x2000}
      - {series: 'lantern_archive_age_seconds', values: 2x2000}
      - {series: 'lantern_cluster_fully_replicated', values: 1x2000}
      - {series: 'lantern_node_rebuild_lacks_space{node="a-store-1"}', values: 0x2000}
      - {series: 'lantern_cluster_site_retired', values: 0x2000}
      - {series: 'lantern_shard_journal_bytes{instance="store", shard="1"}', values: 20x2000}
      - {series: 'lantern_shard_journal_bytes{instance="store", shard="2"}', values: 20x2000}
      - {series: 'lantern_journal_tail_quota_bytes{instance="store"}', values: 100x2000}
      - {series: 'lantern_journal_stall_seconds', values: 0x2000}
      - {series: 'lantern_storage_corruptions_total', values: 0x2000}
      - {series: 'lantern_unreadable_record{reference="none"}', values: 0x2000}
      - {series: 'lantern_storage_key_filter_ratio', values: 1x2000}
      - {series: 'lantern_cold_storage_failures_total', values: 3x2000}
      - {series: 'lantern_shard_history_incomplete', values: 0x2000}
      - {series: 'lantern_peer_dropped_messages_total', values: 7x2000}
      - {series: 'lantern_certificate_expiry_timestamp_seconds', values: 9000000x2000}
      - {series: 'lantern_clock_error_seconds', values: 0x2000}
      - {series: 'jvm_memory_used_bytes{job="lantern", area="heap"}', values: 60x2000}
      - {series: 'jvm_memory_max_bytes{job="lantern", area="heap"}', values: 100x2000}
      - {series: 'lantern_acquirer_connected_loops{acquirer="d"}', values: 4x2000}
      - {series: 'lantern_acquirer_weight_ratio{acquirer="d"}', values: 1x2000}
      - {series: 'lantern_acquirer_error_ratio{acquirer="d"}', values: 0.01x2000}
      - {series: 'lantern_settlement_in_doubt_operations{acquirer="d"}', values: 0x1617 1500x382}
      - {series: 'lantern_settlement_cutoff_at_risk{acquirer="d"}', values: 0x2000}
      - {series: 'lantern_settlement_batch_closing{acquirer="d"}', values: 0x1613 1x386}
      - {series: 'lantern_settlement_settled_batches{acquirer="d"}', values: 1x1000 2x999}
      - {series: 'lantern_settlement_open_exceptions{acquirer="d"}', values: 0x1617 3x382}
      - {series: 'lantern_node_healthy{node="edge-1", role="edge", location="third"}', values: 1x2000}
      - {series: 'lantern_node_healthy{node="edge-2", role="edge", location="third"}', values: 1x2000}
      - {series: 'lantern_site_live_gateways{site="a"}', values: 2x2000}
      - {series: 'lantern_site_live_gateways{site="b"}', values: 0x2000}
      - {series: 'lantern_edge_reachable_gateways{site="a"}', values: 1x2000}
      - {series: 'lantern_edge_reachable_gateways{site="b"}', values: 0x2000}
      - {series: 'lantern_edge_held_requests', values: 0x1619 9000 0x379}
      - {series: 'lantern_edge_connections', values: 60x2000}
      - {series: 'lantern_edge_max_connections', values: 100x2000}
      - {series: 'lantern_settlement_deferred_operations{acquirer="d"}', values: 500x2000}
      - {series: 'lantern_settlement_oldest_deferred_age_seconds{acquirer="d"}', values: 600x2000}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 27h
        exp_samples: []

  # Every failure at once.
  - interval: 1m
    input_series:
      - {series: 'lantern_cluster_serving', values: 0x2000}
      - {series: 'lantern_witness_has_leader', values: 0x2000}
      - {series: 'lantern_cluster_recovery_hold', values: 1x2000}
      - {series: 'lantern_cluster_epoch', values: 1x1615 2x384}
      - {series: 'lantern_gateway_lease_epoch{instance="active"}', values: 1x2000}
      - {series: 'lantern_gateway_lease_epoch{instance="standby"}', values: 0x2000}
      - {series: 'lantern_gateway_responses_total{instance="active", status="200"}', values: 0+1000x2000}
      - {series: 'lantern_gateway_responses_total{instance="active", status="503"}', values: 0+50x2000}
      - {series: 'lantern_gateway_responses_total{instance="standby", status="503"}', values: 0x2000}
      - {series: 'lantern_gateway_responses_total{instance="active", status="500"}', values: 0+1x2000}
      - {series: 'lantern_gateway_added_latency_seconds_bucket{le="0.25"}', values: 0+900x2000}
      - {series: 'lantern_gateway_added_latency_seconds_bucket{le="0.5"}', values: 0+1000x2000}
      - {series: 'lantern_gateway_added_latency_seconds_bucket{le="+Inf"}', values: 0+1000x2000}
      - {series: 'lantern_node_healthy{node="a-store-1", role="store", location="a"}', values: 0x2000}
      - {series: 'lantern_node_slow{node="a-store-1", role="store", location="a"}', values: 1x2000}
      - {series: 'lantern_site_slow{site="a"}', values: 1x2000}
      - {series: 'lantern_site_active{site="a"}', values: 1x2000}
      - {series: 'lantern_node_healthy{node="b-store-1", role="store", location="b"}', values: 1x2000}
      - {series: 'lantern_peer_reachable{peer="b-store-1"}', values: 0x2000}
      - {series: 'up{job="lantern"}', values: 0x2000}
      - {series: 'lantern_cluster_standby_in_sync', values: 0x2000}
      - {series: 'lantern_cluster_standby_can_take_over', values: 0x2000}
      - {series: 'lantern_archive_age_seconds', values: 0+60x2000}
      - {series: 'lantern_cluster_fully_replicated', values: 0x2000}
      - {series: 'lantern_node_rebuild_lacks_space{node="a-store-1"}', values: 1x2000}
      - {series: 'lantern_cluster_site_retired', values: 1x2000}
      - {series: 'lantern_shard_journal_bytes{instance="store", shard="1"}', values: 30x2000}
      - {series: 'lantern_shard_journal_bytes{instance="store", shard="2"}', values: 30x2000}
      - {series: 'lantern_journal_tail_quota_bytes{instance="store"}', values: 100x2000}
      - {series: 'lantern_journal_stall_seconds', values: 5x2000}
      - {series: 'lantern_storage_corruptions_total', values: 1x2000}
      - {series: 'lantern_unreadable_record{reference="4097"}', values: 1x2000}
      - {series: 'lantern_storage_key_filter_ratio', values: 0.5x2000}
      - {series: 'lantern_cold_storage_failures_total', values: 0+1x2000}
      - {series: 'lantern_shard_history_incomplete', values: 1x2000}
      - {series: 'lantern_peer_dropped_messages_total', values: 0+9x2000}
      - {series: 'lantern_certificate_expiry_timestamp_seconds', values: 900000x2000}
      - {series: 'lantern_clock_error_seconds', values: -30x2000}
      - {series: 'jvm_memory_used_bytes{job="lantern", area="heap"}', values: 95x2000}
      - {series: 'jvm_memory_max_bytes{job="lantern", area="heap"}', values: 100x2000}
      - {series: 'lantern_acquirer_connected_loops{acquirer="d"}', values: 0x2000}
      - {series: 'lantern_acquirer_weight_ratio{acquirer="d"}', values: 0.02x2000}
      - {series: 'lantern_acquirer_error_ratio{acquirer="d"}', values: 0.3x2000}
      - {series: 'lantern_settlement_in_doubt_operations{acquirer="d"}', values: 1500x2000}
      - {series: 'lantern_settlement_cutoff_at_risk{acquirer="d"}', values: 1x2000}
      - {series: 'lantern_settlement_batch_closing{acquirer="d"}', values: 1x2000}
      - {series: 'lantern_settlement_settled_batches{acquirer="d"}', values: 1x2000}
      - {series: 'lantern_settlement_open_exceptions{acquirer="d"}', values: 1x2000}
      - {series: 'lantern_node_healthy{node="edge-1", role="edge", location="third"}', values: 0x2000}
      - {series: 'lantern_node_healthy{node="edge-2", role="edge", location="third"}', values: 1x2000}
      - {series: 'lantern_site_live_gateways{site="a"}', values: 2x2000}
      - {series: 'lantern_edge_reachable_gateways{site="a"}', values: 0x2000}
      - {series: 'lantern_edge_held_requests', values: 9000x2000}
      - {series: 'lantern_edge_connections', values: 80x2000}
      - {series: 'lantern_edge_max_connections', values: 100x2000}
      - {series: 'lantern_settlement_oldest_deferred_age_seconds{acquirer="d"}', values: 4000x2000}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 27h
        exp_samples:
          - {labels: '{alertname="LanternNotServing"}', value: 1}
          - {labels: '{alertname="LanternWitnessQuorumLost"}', value: 1}
          - {labels: '{alertname="LanternRecoveryHold"}', value: 1}
          - {labels: '{alertname="LanternEpochChanged"}', value: 1}
          - {labels: '{alertname="LanternPaymentsRefused"}', value: 1}
          - {labels: '{alertname="LanternServerErrors"}', value: 1}
          - {labels: '{alertname="LanternHighLatency"}', value: 1}
          - {labels: '{alertname="LanternEdgeDown"}', value: 1}
          - {labels: '{alertname="LanternSingleEdge"}', value: 1}
          - {labels: '{alertname="LanternEdgeCutOff"}', value: 1}
          - {labels: '{alertname="LanternRequestsHeld"}', value: 1}
          - {labels: '{alertname="LanternConnectionsNearLimit"}', value: 1}
          - {labels: '{alertname="LanternNodeUnhealthy"}', value: 1}
          - {labels: '{alertname="LanternNodeSlow"}', value: 1}
          - {labels: '{alertname="LanternActiveSiteSlow"}', value: 1}
          - {labels: '{alertname="LanternScrapeFailing"}', value: 1}
          - {labels: '{alertname="LanternStandbyOutOfSync"}', value: 1}
          - {labels: '{alertname="LanternStandbyCannotServe"}', value: 1}
          - {labels: '{alertname="LanternNotFullyReplicated"}', value: 1}
          - {labels: '{alertname="LanternRebuildLacksSpace"}', value: 1}
          - {labels: '{alertname="LanternSiteRetired"}', value: 1}
          - {labels: '{alertname="LanternJournalTailNearQuota"}', value: 1}
          - {labels: '{alertname="LanternArchiveStale"}', value: 1}
          - {labels: '{alertname="LanternDiskStalled"}', value: 1}
          - {labels: '{alertname="LanternStorageCorruption"}', value: 1}
          - {labels: '{alertname="LanternUnreadableRecord"}', value: 1}
          - {labels: '{alertname="LanternKeyFiltersShortened"}', value: 1}
          - {labels: '{alertname="LanternColdStorageFailing"}', value: 1}
          - {labels: '{alertname="LanternHistoryIncomplete"}', value: 1}
          - {labels: '{alertname="LanternPeerUnreachable"}', value: 1}
          - {labels: '{alertname="LanternPeerMessagesDropped"}', value: 1}
          - {labels: '{alertname="LanternCertificateExpiring"}', value: 1}
          - {labels: '{alertname="LanternClockWrong"}', value: 1}
          - {labels: '{alertname="LanternHeapNearlyFull"}', value: 1}
          - {labels: '{alertname="LanternAcquirerUnreachable"}', value: 1}
          - {labels: '{alertname="LanternAcquirerDegraded"}', value: 1}
          - {labels: '{alertname="LanternAcquirerFailing"}', value: 1}
          - {labels: '{alertname="LanternInDoubtBacklog"}', value: 1}
          - {labels: '{alertname="LanternDeferredBacklog"}', value: 1}
          - {labels: '{alertname="LanternCutoffAtRisk"}', value: 1}
          - {labels: '{alertname="LanternBatchCloseStuck"}', value: 1}
          - {labels: '{alertname="LanternSettlementMissed"}', value: 1}
          - {labels: '{alertname="LanternSettlementExceptions"}', value: 1}

  # Every node works, but no acquirer does. The summaries quote the witnesses' causes.
  - interval: 1m
    input_series:
      - {series: 'lantern_cluster_serving', values: 1x20}
      - {series: 'lantern_cluster_recovery_hold', values: 0x20}
      - {series: 'lantern_cluster_payments_served{cause="site a reaches no acquirer"}', values: 0x20}
      - {series: 'lantern_cluster_standby_can_take_over{cause="site b reaches no acquirer"}', values: 0x20}
    alert_rule_test:
      - alertname: LanternNotServing
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "Some or all payments are not served: site a reaches no acquirer"
              runbook: docs/runbook.md#lanternnotserving
      - alertname: LanternStandbyCannotServe
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "The standby cannot take over: site b reaches no acquirer"
              runbook: docs/runbook.md#lanternstandbycannotserve

  # The edges refuse requests that no gateway sees.
  - interval: 1m
    input_series:
      - {series: 'lantern_edge_responses_total{status="200"}', values: 0+1000x20}
      - {series: 'lantern_edge_responses_total{status="503"}', values: 0+100x20}
    alert_rule_test:
      - alertname: LanternPaymentsRefused
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "The edges or the active site refuse more than 1% of requests"
              runbook: docs/runbook.md#lanternpaymentsrefused
