package dev.lantern.cli.settlement;

import static dev.lantern.gateway.admin.settlement.SettlementAdminApi.PATH;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lantern.common.Json;
import dev.lantern.common.OperationException;
import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.common.runtime.Role;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.AdoptRequest;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.ExceptionView;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;

/**
 * Applies one action to exceptions, and prints each that results as a JSON line. A refusal does not
 * stop the others, and repeating the command is safe.
 */
abstract class ExceptionCommand implements Callable<Integer> {
  private static final int MAX_CONCURRENT_REQUESTS = 48;

  /** One exception to act on, and the body of its request. */
  record Item(String id, Object body) {}

  /** {@code lantern settlement adopt}. */
  @Command(
      name = "adopt",
      description =
          "Enter transactions that a restore lost into the ledger, as approvals of their merchants.")
  static final class Adopt extends ExceptionCommand {
    /** One line of {@code --file}. */
    record Line(
        @Nullable String id,
        @Nullable String merchant,
        @Nullable String idempotencyKey,
        @Nullable String payment,
        @Nullable String refund,
        @Nullable String paymentIntent,
        @Nullable Boolean sale) {}

    @Option(names = "--merchant", paramLabel = "ID", description = "The merchant of the payments.")
    private @Nullable String merchant;

    @Option(
        names = "--idempotency-key",
        paramLabel = "KEY",
        description = "The payment's or refund's key, so that a retry cannot repeat it.")
    private @Nullable String idempotencyKey;

    @Option(names = "--payment", paramLabel = "ID", description = "The payment of the refunds.")
    private @Nullable String payment;

    @Option(
        names = "--refund",
        paramLabel = "ID",
        description = "The id that the merchant holds, if the refund was sent under another one.")
    private @Nullable String refund;

    @Option(
        names = "--payment-intent",
        paramLabel = "ID",
        description =
            "The id that the merchant holds, if the payment confirmed an earlier PaymentIntent.")
    private @Nullable String paymentIntent;

    @Option(
        names = "--sale",
        arity = "1",
        paramLabel = "BOOLEAN",
        description =
            "Whether the merchant asked for automatic capture. Required for a host's uncaptured authorization.")
    private @Nullable Boolean sale;

    @Option(
        names = "--file",
        paramLabel = "FILE",
        description =
            "JSON Lines with id and, as needed, merchant, idempotency_key, payment_intent, sale, payment and refund.")
    private @Nullable Path file;

    Adopt() {
      super("adopt");
    }

    /** Refunds go last, because their payments may be among the others. */
    @Override
    List<List<Item>> listPhases(List<String> ids) throws IOException {
      List<Line> lines = new ArrayList<>(file == null ? List.of() : readLines(file));
      ids.forEach(id ->
          lines.add(new Line(id, merchant, idempotencyKey, payment, refund, paymentIntent, sale)));
      List<List<Item>> phases = List.of(new ArrayList<>(), new ArrayList<>());
      for (Line line : lines) {
        if (line.id() == null) {
          throw new OperationException("Every line of " + file + " needs an id");
        }
        AdoptRequest body =
            new AdoptRequest(
                line.merchant(),
                line.idempotencyKey(),
                line.payment(),
                line.refund(),
                line.paymentIntent(),
                line.sale());
        phases.get(line.payment() == null ? 0 : 1).add(new Item(line.id(), body));
      }
      return phases;
    }

    private static List<Line> readLines(Path file) throws IOException {
      if (!Files.isReadable(file)) {
        throw new OperationException("Cannot read " + file);
      }
      try (InputStream input = Files.newInputStream(file)) {
        return Json.MAPPER.readerFor(Line.class).<Line>readValues(input).readAll();
      } catch (JacksonException e) {
        throw new OperationException(file + " is not JSON Lines: " + e.getMessage());
      }
    }
  }

  /** {@code lantern settlement void}. */
  @Command(
      name = "void",
      description = "Void transactions that the ledger lacks, or refund those that have settled.")
  static final class VoidTransaction extends ExceptionCommand {
    VoidTransaction() {
      super("void");
    }
  }

  /** {@code lantern settlement resubmit}. */
  @Command(
      name = "resubmit",
      description =
          "Put transactions that are missing_from_report, or a refused batch, into the open batch,"
              + " or resume suspended refunds.")
  static final class Resubmit extends ExceptionCommand {
    Resubmit() {
      super("resubmit");
    }
  }

  /** {@code lantern settlement mark-approved}. */
  @Command(
      name = "mark-approved",
      description =
          "State that a transaction stands at the acquirer, or accept its totals of a refused batch.")
  static final class MarkApproved extends ExceptionCommand {
    MarkApproved() {
      super("mark_approved");
    }
  }

  /** {@code lantern settlement mark-failed}. */
  @Command(
      name = "mark-failed",
      description =
          "End a refused void or an unresolved capture whose transaction the acquirer does not hold,"
              + " fail a refund, or take back a charge that did not settle.")
  static final class MarkFailed extends ExceptionCommand {
    MarkFailed() {
      super("mark_failed");
    }
  }

  /** {@code lantern settlement close-exception}. */
  @Command(name = "close-exception", description = "Record that exceptions have been dealt with.")
  static final class Close extends ExceptionCommand {
    Close() {
      super("close");
    }
  }

  private final String action;

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Parameters(paramLabel = "ID", description = "Ids from 'settlement exceptions'.")
  private List<String> exceptionIds = new ArrayList<>();

  ExceptionCommand(String action) {
    this.action = action;
  }

  /** Returns groups of items. Each group starts when the previous one has ended. */
  List<List<Item>> listPhases(List<String> ids) throws IOException {
    return List.of(ids.stream().map(id -> new Item(id, Map.of())).toList());
  }

  @Override
  public final Integer call() throws IOException, InterruptedException, ExecutionException {
    List<List<Item>> phases = listPhases(exceptionIds);
    int itemCount = phases.stream().mapToInt(List::size).sum();
    if (itemCount == 0) {
      throw new OperationException("Give at least one exception ID");
    }
    int refusalCount = 0;
    try (AdminClient client = cluster.createAdminClient(Role.GATEWAY)) {
      ExecutorService executor = Executors.newFixedThreadPool(MAX_CONCURRENT_REQUESTS);
      try {
        for (List<Item> phase : phases) {
          List<Future<ExceptionView>> results =
              phase.stream().map(item -> executor.submit(() -> postItem(client, item))).toList();
          for (Future<ExceptionView> result : results) {
            refusalCount += printResult(result) ? 0 : 1;
          }
        }
      } finally {
        executor.shutdownNow();
      }
    }
    if (refusalCount > 0) {
      throw new OperationException(refusalCount + " of " + itemCount + " exceptions were refused");
    }
    return ExitCode.OK;
  }

  private ExceptionView postItem(AdminClient client, Item item) {
    String path = PATH + "/exceptions/" + URLEncoder.encode(item.id(), UTF_8) + "/" + action;
    return client.post(path, item.body(), ExceptionView.class);
  }

  /** Returns false for a refusal. An unavailable cluster ends the command. */
  private static boolean printResult(Future<ExceptionView> result)
      throws InterruptedException, ExecutionException {
    try {
      SettlementCommand.printLine(result.get());
      return true;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof AdminException refusal
          && refusal.getStatus() != HTTP_UNAVAILABLE) {
        System.err.println(refusal.getMessage());
        return false;
      }
      if (e.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      throw e;
    }
  }
}
