package dev.lantern.cli;

import dev.lantern.common.Json;
import dev.lantern.common.OperationException;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.replication.witness.AcquirerStatus;
import dev.lantern.replication.witness.AcquirerStatus.Filter;
import dev.lantern.witness.RoutingChange;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lantern acquirer}. */
@Command(
    name = "acquirer",
    description = "Try an acquirer's connection, and choose the payments that it gets.",
    subcommands = {AcquirerTestCommand.class, AcquirerCommand.SetCommand.class})
final class AcquirerCommand {
  static final String NAME_HELP = "The name of the acquirer in the configuration file.";

  @Command(name = "list", description = "Print each acquirer's routing rule and health as JSON.")
  void listAcquirers(@Mixin ClusterOptions cluster) throws InterruptedException {
    try (WitnessAdmin witnesses = new WitnessAdmin(cluster)) {
      witnesses.getClusterStatus().acquirers().forEach(AcquirerCommand::printAcquirer);
    }
  }

  private static void printAcquirer(AcquirerStatus acquirer) {
    System.out.println(Json.MAPPER.writeValueAsString(acquirer));
  }

  @Command(
      name = "set",
      description = {
        "Change the payments that an acquirer gets, at once and at both sites.",
        "A LIST is 'all', values such as usd,eur, or 'except:' and values."
      })
  static final class SetCommand implements Callable<Integer> {
    private static final String EXCLUSION_PREFIX = "except:";

    private enum Switch {
      ON,
      OFF
    }

    @Mixin private ClusterOptions cluster = new ClusterOptions();

    @Parameters(paramLabel = "NAME", description = NAME_HELP)
    private String name = "";

    @Option(
        names = "--weight",
        paramLabel = "N|default",
        description = "Its relative share; default is the configuration file's.")
    private @Nullable String weight;

    @Option(
        names = "--maintenance",
        paramLabel = "on|off",
        description = "In maintenance it gets no new payment.")
    private @Nullable Switch maintenance;

    @Option(names = "--currencies", paramLabel = "LIST", description = "Such as usd,eur.")
    private @Nullable String currencies;

    @Option(names = "--brands", paramLabel = "LIST", description = "Such as except:amex.")
    private @Nullable String brands;

    @Option(
        names = "--merchants",
        paramLabel = "LIST",
        description = "Up to 200 ids, such as acct_000000042.")
    private @Nullable String merchants;

    @Option(
        names = "--reason",
        required = true,
        paramLabel = "TEXT",
        description = "Recorded in the audit log.")
    private String reason = "";

    @Option(names = "--force", description = "Also if some payments then have no acquirer.")
    private boolean isForced;

    @Override
    public Integer call() throws InterruptedException {
      RoutingChange change =
          new RoutingChange(
              weight == null ? null : parseWeight(weight),
              maintenance == null ? null : maintenance == Switch.ON,
              parseFilter(currencies),
              parseFilter(brands),
              parseFilter(merchants));
      try (WitnessAdmin witnesses = new WitnessAdmin(cluster)) {
        if (!isForced) {
          requireCoverage(witnesses.getClusterStatus().acquirers(), change);
        }
        witnesses.changeRouting(name, change, reason).acquirers().stream()
            .filter(acquirer -> acquirer.name().equals(name))
            .forEach(AcquirerCommand::printAcquirer);
      }
      return 0;
    }

    private void requireCoverage(List<AcquirerStatus> acquirers, RoutingChange change) {
      Map<String, Integer> weights =
          cluster.readConfiguration().acquirers().stream()
              .collect(Collectors.toMap(AcquirerProfile::name, AcquirerProfile::weight));
      RoutingCoverage.findExcludedPayment(acquirers, weights, name, change)
          .ifPresent(payment -> {
            throw new OperationException(
                "Nothing was changed: payments with %s would have no acquirer, and get status 503. Add --force if that is intended"
                    .formatted(payment));
          });
    }

    private static int parseWeight(String text) {
      if (text.equalsIgnoreCase("default")) {
        return RoutingChange.CONFIGURED_WEIGHT;
      }
      if (!text.matches("[0-9]{1,9}")) {
        throw new OperationException(
            "--weight must be a whole number or default, got '" + text + "'");
      }
      return Integer.parseInt(text);
    }

    private static @Nullable Filter parseFilter(@Nullable String option) {
      if (option == null) {
        return null;
      }
      String text = option.strip().toLowerCase(Locale.ROOT);
      if (text.equals("all")) {
        return new Filter(List.of(), false);
      }
      boolean isExclusion = text.startsWith(EXCLUSION_PREFIX);
      List<String> values =
          Stream.of(text.substring(isExclusion ? EXCLUSION_PREFIX.length() : 0).split("[,; ]"))
              .filter(value -> !value.isEmpty())
              .toList();
      if (values.isEmpty()) {
        throw new OperationException(
            "A list needs a value, or must be 'all'; got '" + option + "'");
      }
      return new Filter(values, isExclusion);
    }
  }
}
