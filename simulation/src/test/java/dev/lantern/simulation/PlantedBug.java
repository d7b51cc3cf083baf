package dev.lantern.simulation;

import java.util.List;

/** Source edits that each break one safety rule, and the invariants that may report the break. */
enum PlantedBug {
  ACKNOWLEDGE_BEFORE_FSYNC(
      "acknowledged entries are durable",
      new Edit(
          "replication.shard.Follower",
          "log.sync(",
          "log.sync(() -> {}); ((java.util.concurrent.Executor) Runnable::run).execute(")),
  SKIP_THE_SEAL(
      "a new term seals every commit path",
      new Edit(
          "replication.shard.Election",
          "switch (evaluateQuorum())",
          "switch (SealQuorum.CONTINUOUS_MEMBERS)")),
  /** The term is checked three times: by itself, through the version and through the leader. */
  CAS_WITHOUT_THE_TERM(
      "a set comes from its term's leader",
      new Edit(
          "replication.witness.MembershipRules",
          "change.getExpectedTerm() != current.getTerm()",
          "false"),
      new Edit(
          "replication.witness.MembershipRules", "!members.contains(current.getLeader())", "false"),
      new Edit("replication.witness.LeaderPolicy", ".setVersion(shard.getVersion() + 1)", "")),
  MOVE_THE_BASE(
      "the absent site holds the base",
      new Edit(
          "replication.shard.InSyncSet",
          "base = configuration.getBase();",
          "base = context.log().getPositionAt(context.replicatedLog().getCommitIndex());"),
      new Edit("replication.witness.MembershipRules", "return wasAbsent &&", "return false &&")),
  ERASE_A_REPLICA_WITHOUT_STATEMENTS(
      "history",
      "no deletion removes a site's last copy",
      new Edit(
          "replication.shard.ShardReplica", "isReplaced() && isHeldAtBothSites()", "isReplaced()")),
  ADVANCE_THE_BASE_WITHOUT_STATEMENTS(
      "history",
      "no deletion removes a site's last copy",
      new Edit("replication.shard.InSyncSet", "index = historyIndex;", "")),
  DISCARD_AN_EXCLUDED_TAIL(
      "history",
      "no deletion removes a site's last copy",
      new Edit("replication.shard.ShardReplica", "!canRejoinWithLog()", "true")),
  INSTALL_A_SNAPSHOT_WITHOUT_THE_TAILS_SEGMENTS(
      "history",
      "no deletion removes a site's last copy",
      new Edit(
          "replication.shard.RequiredSegments",
          "needed.hasBase() ? needed.getBase() : null",
          "null")),
  INSTALL_A_REQUIRED_SNAPSHOT_WITHOUT_THE_TAILS_SEGMENTS(
      "history",
      "no deletion removes a site's last copy",
      new Edit("replication.shard.ReplicaRebuilder", ".setBase(base)", "")),
  TRIM_THE_TAIL_AFTER_A_TAKEOVER_WITHOUT_STATEMENTS(
      "history",
      "no deletion removes a site's last copy",
      new Edit(
          "replication.shard.ShardReplica",
          "Math.min(indexes.getSiteA(), indexes.getSiteB())",
          "baseIndex")),
  INSTALL_A_SNAPSHOT_AFTER_A_TAKEOVER_WITHOUT_THE_TAILS_SEGMENTS(
      "history",
      "no deletion removes a site's last copy",
      new Edit(
          "replication.shard.FollowerStream",
          "return isLocal && append.hasHistoryIndexes()",
          "return false && append.hasHistoryIndexes()")),
  /** The rule before format 4. */
  SEAL_ANY_ONE_MEMBER(
      "a new term seals every commit path",
      new Edit(
          "replication.shard.SealQuorum",
          "quorum.isBlockedBy(continuousLocations)",
          "!continuousLocations.isEmpty()")),
  TRUST_TWO_RESTARTED_LOCATIONS(
      "a new term seals every commit path",
      new Edit(
          "replication.shard.SealQuorum",
          "!quorum.isBlockedBy(trustedLocations)",
          "!quorum.isBlockedBy(trustedLocations) && restartedLocations.size() < 2")),
  ADVANCE_THE_BASE_TO_THE_COMMIT_INDEX(
      "the standby holds the base",
      new Edit("replication.shard.InSyncSet", "index = Math.min(index, otherSiteIndex);", "")),
  PROPOSE_A_SET_BEFORE_IT_HAS_CAUGHT_UP(
      "a proposed set holds every committed entry",
      new Edit(
          "replication.shard.FollowerGroup",
          "|| !holdsCommittedEntries(inSyncSet.createQuorum(members))",
          "")),
  COMMIT_WITHOUT_THE_PROPOSED_SET(
      "set holds every committed entry",
      new Edit("replication.shard.FollowerGroup", "quorums.add(pendingQuorum);", ""),
      new Edit(
          "replication.shard.FollowerGroup",
          "quorums.add(inSyncSet.createQuorum(nextMembers));",
          "")),
  GRANT_BEFORE_THE_STANDBY_HAS_THE_INTENT(
      "an intent is at the standby before its send",
      new Edit("replication.shard.Leader", "applier.getAppliedIndex() <= grantableIndex", "true")),
  CONFIRM_A_READ_WITHIN_THE_SITE(
      "reads are current",
      new Edit(
          "replication.shard.FollowerGroup",
          "return getCommittedValue(acknowledgedRounds);",
          "return inSyncSet.getQuorum().getMinimumAt(inSyncSet.getOtherSite().getOtherSite(), acknowledgedRounds);")),
  RESEND_AN_IN_DOUBT_PAYMENT(
      "an operation is sent once",
      new Edit(
          "payments.resolution.Resolver",
          "} else if (isCapture()) {",
          "} else if (failureCount++ < 2) {")),
  TREAT_NOT_FOUND_AS_FINAL(
      "every stray is voided",
      new Edit(
          "payments.resolution.Resolver",
          "private void handleMissingOutcome(Status status) {",
          """
          private void handleMissingOutcome(Status status) {
            if (!isCapture()) {
              proposeResult(AcquirerResult.newBuilder().setStatus(Status.DECLINED).build());
              return;
            }
          """)),
  DEPOSED_GATEWAY_REVERSES_AN_APPROVAL(
      "only live approvals settle|every approval settles|an uncaptured authorization stays open",
      new Edit(
          "payments.client.OpenSubmission",
          "client.reporter.offerResult(createReport());",
          """
          client.reporter.offerResult(createReport());
          long transactionId = acquirerResult.getTransactionId();
          var call = AcquirerCall.newBuilder();
          call.setAcquirer(operation.getAcquirer()).getReverseBuilder()
              .setOperation(Operations.toAcquirerOperation(operation))
              .setTransactionId(transactionId)
              .setTransactionText(acquirerResult.getTransactionText());
          client.acquirerPort.send(call.build(), () -> transactionId != 0, _ -> {});
          """)),

  /** The deletion also erases the cards' content, for which the gateway refuses them. */
  KEEP_THE_CARDS_OF_A_DELETED_CUSTOMER(
      "customers",
      "a detached card never pays",
      new Edit("payments.customer.CustomerTable", "cardKeys.forEach(storage::deleteEntry);", ""),
      new Edit(
          "gateway.api.CardResolver", "if (card.getMethod().getIsRedacted()) {", "if (false) {")),
  IGNORE_PENDING_SAVES(
      "customers",
      "a saved card (is listed|pays)",
      new Edit("gateway.api.SavedCards", "if (saves.isEmpty()) {", "if (true) {")),
  CONFIRM_BESIDE_A_PENDING_ATTEMPT(
      "a PaymentIntent is paid or canceled once",
      new Edit(
          "payments.shard.RevisionAdmission",
          "if (Revisions.isUnpaid(latest))",
          "if (Revisions.isUnpaid(latest) || latest.getOutcome() == Outcome.PENDING)")),

  CONFIRM_AGAIN_AFTER_A_RESTORE(
      "restore",
      "a PaymentIntent is paid or canceled once",
      new Edit(
          "payments.shard.RevisionAdmission",
          "boolean precedesGap =",
          "boolean precedesGap = false &&")),

  KEEP_THE_DUTY_AT_A_CUT_GATEWAY(
      "gateway_link",
      "every approval settles",
      new Edit(
          "payments.resolution.AcquirerDuty", "candidates.remove(exclusion.getGateway());", "")),

  FORWARD_NO_CALL(
      "site_link",
      "a stray is voided before the cutoff",
      new Edit("payments.resolution.FailoverPort", "directory.startPolling();", "")),

  HIDE_A_REFUSED_VOID(
      "permanent_rejections,outage",
      "every stray is voided",
      new Edit(
          "payments.settlement.tables.StuckItems",
          "if (findVoid(createKey(entry)).isPresent()) {",
          "if (false) {")),

  FAIL_AN_UNSENT_REFUND(
      "outage",
      "an accepted refund is paid",
      new Edit(
          "payments.shard.AttemptOutcomes",
          ": outcome == Outcome.APPROVED ||",
          ": outcome == Outcome.NOT_SENT || outcome == Outcome.APPROVED ||")),

  RELAY_A_COPY(
      "relay",
      "an operation is sent once|an unsent payment is never written",
      new Edit(
          "payments.relay.AcquirerRelay",
          "!history.tryClaimReference(reference)",
          "!history.tryClaimReference(reference) && false")),

  RELAY_WITHOUT_A_LEASE(
      "relay",
      "only the current epoch acts|a relay writes in the call's epoch",
      new Edit("payments.relay.AcquirerRelay", "() -> lease.isValid(epoch) && ", "() -> ")),

  ACCEPT_THE_PROOF_OF_ANY_RELAY(
      "relay",
      "an unsent payment is never written",
      new Edit("payments.shard.InDoubtTracker", "getRelayId() == relayId", "getRelayId() != 0")),

  ERASE_CARDS_AFTER_HALF_THEIR_LIFETIME(
      "erasure",
      "no ciphertext is erased early",
      new Edit(
          "payments.shard.ErasureScheduler",
          "settings.getCardLifetime().toMillis()",
          "settings.getCardLifetime().toMillis() / 2")),

  ERASE_UNRESOLVED_CARDS(
      "erasure",
      "a queued void keeps its card",
      new Edit(
          "payments.erasure.ShardErasure", "unresolvedReferences.get()", "LongStream.empty()")),

  SKIP_RECONCILIATION(
      "outage",
      "a stray is voided before the cutoff|a close settles no stray that can be voided",
      new Edit(
          "payments.closing.ListPasses",
          "this.listState = schedule.hasList() ? ListState.UNREAD : ListState.NO_LIST;",
          "this.listState = ListState.NO_LIST;")),

  ADMIT_THE_RETRY_OF_A_LOST_OPERATION(
      "restore",
      "the retry of a lost (refund is not paid|capture is not declined)",
      new Edit(
          "payments.shard.IntentAdmission",
          "settlement.mayRepeatLostOperation(admitted)",
          "false")),

  VOID_THE_GAP_AUTOMATICALLY(
      "restore",
      "no approval is voided",
      new Edit(
          "payments.settlement.AutomaticRemedies",
          "new LostReferences(tables).reserveReference(acquirer, line.getReference());",
          "new LostReferences(tables).reserveReference(acquirer, line.getReference()); new dev.lantern.payments.settlement.tables.StrayVoids(tables).voidUnrecordedTransaction(acquirer, line);"));

  /**
   * Replaces the only occurrence of {@code original} in the class {@code dev.lantern.className}.
   */
  record Edit(String className, String original, String replacement) {}

  private final String scheduleKind;
  private final String expectedFailurePattern;

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<Edit> edits;

  PlantedBug(String expectedFailurePattern, Edit... edits) {
    this("replication", expectedFailurePattern, edits);
  }

  /** {@code scheduleKind} is the third argument of {@code bin/simulate}. */
  PlantedBug(String scheduleKind, String expectedFailurePattern, Edit... edits) {
    this.scheduleKind = scheduleKind;
    this.expectedFailurePattern = expectedFailurePattern;
    this.edits = List.of(edits);
  }

  String getScheduleKind() {
    return scheduleKind;
  }

  String getExpectedFailurePattern() {
    return expectedFailurePattern;
  }

  List<Edit> getEdits() {
    return edits;
  }
}
