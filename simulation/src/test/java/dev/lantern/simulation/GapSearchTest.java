package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.INQUIRE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.LIST_SETTLED;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.LIST_TRANSACTIONS;
import static dev.lantern.simulation.AcquirerContract.ACQUIRER_NAME;
import static dev.lantern.simulation.LostHistoryTest.releaseHold;
import static dev.lantern.simulation.LostHistoryTest.searchGap;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static dev.lantern.simulation.SettlementScenarios.restartGateways;
import static dev.lantern.simulation.SettlementScenarios.sendUnrecordedSale;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.ListEntries;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.ExceptionResolution;
import dev.lantern.payments.settlement.proto.RecordDifferences;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SearchReference;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.simulation.acquirer.CallFault;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The search for lost transactions. */
class GapSearchTest {
  /** The other acquirer's list becomes readable only after its visibility lag, or its outage. */
  @Test
  void searchesAsFarAsAnotherAcquirerLaterShowsTheGapToReach() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
    long saleId = sendUnrecordedSale(fixture, References.createReference(1, 700));
    assertThat(searchGap(fixture)).isEmpty();
    releaseHold(fixture);
    restartGateways(fixture);
    fixture.runFor(Duration.ofSeconds(20));

    reportAtOtherAcquirer(fixture, 600);

    assertThat(fixture.readProgress().hasUnsearchedGap()).isTrue();
    fixture.runFor(Duration.ofSeconds(20));
    assertThat(fixture.readProgress().hasUnsearchedGap()).isFalse();
    assertThat(findOpenExceptions(fixture))
        .filteredOn(item -> item.getKey().getAcquirer().equals(ACQUIRER_NAME))
        .extracting(item -> item.getKey().getSubject())
        .containsExactly(saleId);
  }

  @ParameterizedTest
  @ValueSource(longs = {1L << 30, 5L << 32})
  void searchesAroundAReferenceThatFollowsALostSkip(long shownSequence) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
    List<Long> saleIds =
        LongStream.of(-340, -220, -100, 100, 220)
            .map(offset -> References.createReference(1, shownSequence + offset))
            .mapToObj(reference -> sendUnrecordedSale(fixture, reference))
            .toList();
    assertThat(searchGap(fixture)).isEmpty();

    reportAtOtherAcquirer(fixture, shownSequence);
    fixture.runFor(Duration.ofMinutes(2));

    assertThat(fixture.readProgress().hasUnsearchedGap()).isFalse();
    assertThat(findOpenExceptions(fixture))
        .filteredOn(item -> item.getKey().getAcquirer().equals(ACQUIRER_NAME))
        .extracting(item -> item.getKey().getSubject())
        .containsExactlyInAnyOrderElementsOf(saleIds);
  }

  @Test
  void searchesFromAReferenceThatOnlyAMerchantHas() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
    long reference = References.createReference(1, 1L << 30);
    long saleId = sendUnrecordedSale(fixture, reference);
    assertThat(searchGap(fixture)).isEmpty();

    var request = SearchReference.newBuilder().setReference(reference).build();
    assertThat(fixture.callShard(1, request, ExceptionResolution.getDefaultInstance()).getRefusal())
        .isEmpty();

    assertThat(searchGap(fixture))
        .extracting(item -> item.getKey().getSubject())
        .containsExactly(saleId);
  }

  @ExpectedToFail("1.2: the search ends after 128 references of which no acquirer reports any")
  @Test
  void findsASaleThatFollowsALongRunOfUnreportedReferences() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
    sendUnrecordedSale(fixture, References.createReference(1, 700));

    assertThat(searchGap(fixture)).hasSize(1);
  }

  @Test
  void refusesACaptureWhileAnotherAcquirerCanStillExtendTheGap() {
    SettlementFixture fixture =
        new SettlementFixture(
            1,
            Duration.ofHours(12),
            cutoffTime -> {
              AcquirerProfile first =
                  AcquirerContract.A.createProfile(cutoffTime, AcquirerContract.A.recovery);
              AcquirerProfile other =
                  AcquirerContract.B.createProfile(cutoffTime, AcquirerContract.B.recovery);
              return List.of(
                  first,
                  new AcquirerProfile(
                      "y", 1, 2_000, 0, other.connection(), other.recovery(), other.settlement()));
            });
    Operation payment =
        fixture.createAuthorizations(20).stream()
            .filter(authorization -> authorization.getAcquirer().equals(ACQUIRER_NAME))
            .findFirst()
            .orElseThrow();
    Runnable acceptLists =
        fixture
            .cluster
            .getAcquirerLinks()
            .getAcquirer("y")
            .addCallFault(
                new CallFault(CallFault.Effect.REJECTION, Set.of(LIST_TRANSACTIONS), 1, true));
    searchGap(fixture);
    releaseHold(fixture);

    RecoveryScenarios.submitFollowUps(fixture, OperationKind.CAPTURE, List.of(payment));
    fixture.runFor(Duration.ofSeconds(6));
    assertThat(fixture.results.getLast()).isInstanceOf(SubmissionResult.Unavailable.class);

    acceptLists.run();
    fixture.runFor(Duration.ofMinutes(1));
    fixture.readOutcomes();
    assertThat(RecoveryScenarios.findApprovals(fixture, OperationKind.CAPTURE)).hasSize(1);
  }

  @Test
  void acceptsACaptureWhileAnAcquirerIsAddedAfterTheSearch() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
    Operation payment = fixture.createAuthorizations(3).getFirst();
    searchGap(fixture);
    releaseHold(fixture);
    fixture.runFor(Duration.ofSeconds(2));
    AcquirerProfile first = fixture.acquirer.getProfile();
    fixture.cluster.restartStores(
        List.of(
            first,
            new AcquirerProfile(
                "y", 1, 2_000, 0, first.connection(), first.recovery(), first.settlement())));
    fixture.runFor(Duration.ofSeconds(20));

    RecoveryScenarios.submitFollowUps(fixture, OperationKind.CAPTURE, List.of(payment));
    fixture.runFor(Duration.ofSeconds(6));

    assertThat(fixture.results.getLast()).isInstanceOf(SubmissionResult.Completed.class);
  }

  @Test
  void adoptsASaleThatFollowsSeveralLostSkips() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    sendUnrecordedSale(fixture, References.createReference(1, 5L << 32));
    var adoption = ResolveException.newBuilder().setAction(Action.ADOPT).setMerchant(1);

    assertThat(resolveException(fixture, searchGap(fixture).getFirst(), adoption)).isEmpty();
  }

  @Test
  void assignsNoReferenceBelowALostOneThatIsNotAdopted() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    long lostReference = References.createReference(1, 5L << 32);
    sendUnrecordedSale(fixture, lostReference);
    searchGap(fixture);
    releaseHold(fixture);

    assertThat(fixture.createAuthorizations(20))
        .map(Operation::getReference)
        .filteredOn(reference -> References.getShard(reference) == 1)
        .isNotEmpty()
        .allMatch(reference -> reference > lostReference);
  }

  private static void reportAtOtherAcquirer(SettlementFixture fixture, long sequence) {
    var differences = RecordDifferences.newBuilder();
    differences
        .addExceptionsBuilder()
        .setKey(Transactions.createKey("other", ExceptionKind.UNRECORDED_TRANSACTION, 1))
        .getTransactionBuilder()
        .setReference(References.createReference(1, sequence));
    fixture.callShard(
        1,
        SettlementCommand.newBuilder().setRecordDifferences(differences).build(),
        Empty.getDefaultInstance());
  }

  /** A gap would delay cancellations and queued refunds, and spend the acquirer's inquiries. */
  @Test
  void recordsNoGapWhenAListAdvancesTheJournalTime() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
    assertThat(fixture.createAuthorizations(20)).isNotEmpty();

    fixture.callShard(
        1,
        ListOperations.newBuilder()
            .setMerchant(1)
            .setLimit(10)
            .setMinJournalTimeMs(fixture.getNowMs())
            .build(),
        ListEntries.getDefaultInstance());

    assertThat(fixture.readProgress().hasUnsearchedGap()).isFalse();
    fixture.runFor(Duration.ofSeconds(30));
    assertThat(fixture.getSentCalls(INQUIRE)).isEmpty();
  }

  /** Adopting survivors can keep the epoch, and so the gateway's session with the acquirer. */
  @Test
  void findsALostSaleThatIsNotYetVisibleWhenTheGapIsRecorded() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    fixture.runFor(Duration.ofMinutes(1));
    long saleId = sendUnrecordedSale(fixture, References.createReference(1, 7));

    LostHistoryTest.setHold(fixture);
    fixture.runFor(Duration.ofMinutes(1));

    assertThat(fixture.readProgress().hasUnsearchedGap()).isFalse();
    assertThat(findOpenExceptions(fixture))
        .extracting(item -> item.getKey().getSubject())
        .containsExactly(saleId);
  }

  /** The lost transactions have then left the list, and only the final report has them. */
  @Test
  void endsNoSearchBeforeTheReportOfABatchThatClosedMeanwhile() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.D, 1);
    long saleId = sendUnrecordedSale(fixture, References.createReference(1, 7));
    Runnable acceptLists = LostHistoryTest.rejectCalls(fixture, LIST_TRANSACTIONS);
    Runnable acceptReports = LostHistoryTest.rejectCalls(fixture, LIST_SETTLED);
    LostHistoryTest.setHold(fixture);
    fixture.runFor(Duration.ofMinutes(1));
    SettlementScenarios.closeUnrecordedBatch(fixture, 1, true);
    assertThat(fixture.acquirer.getTransaction(saleId).isSettled()).isTrue();

    acceptLists.run();
    fixture.runFor(Duration.ofMinutes(2));
    assertThat(fixture.readProgress().hasUnsearchedGap()).isTrue();

    acceptReports.run();
    fixture.runFor(Duration.ofMinutes(2));
    assertThat(fixture.readProgress().hasUnsearchedGap()).isFalse();
    assertThat(findOpenExceptions(fixture))
        .extracting(item -> item.getKey().getSubject())
        .contains(saleId);
  }

  /** The search tells an outage from a refused reference by asking about another reference. */
  @Test
  void endsTheSearchAlthoughItsControlReferenceIsRefused() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
    // This share refuses the first reference, and in each shard the 16 after these payments.
    fixture.createAuthorizations(60);
    fixture.acquirer.addCallFault(
        new CallFault(CallFault.Effect.REJECTION, Set.of(INQUIRE), 0.99, true));

    LostHistoryTest.setHold(fixture);
    fixture.runFor(Duration.ofMinutes(5));

    assertThat(fixture.readProgress().hasUnsearchedGap()).isFalse();
  }

  @Test
  void searchesTheGapWhileTheInquiriesAboutAFewPaymentsAreRefused() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
    fixture.acquirer.addCallFault(
        new CallFault(CallFault.Effect.REJECTION, Set.of(INQUIRE), 0.12, true));
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(45);
    fixture.runFor(Duration.ofSeconds(2));
    fixture.acquirer.setMode(Mode.NORMAL);
    sendUnrecordedSale(fixture, References.createReference(1, 51));

    assertThat(searchGap(fixture)).hasSize(1);
    assertThat(fixture.readProgress().getSum(BatchStatus::getInDoubtCount)).isPositive();
  }
}
