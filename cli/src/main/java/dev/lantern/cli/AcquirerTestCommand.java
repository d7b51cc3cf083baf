package dev.lantern.cli;

import dev.lantern.acquirer.AcquirerCheck;
import dev.lantern.acquirer.HostSettings;
import dev.lantern.common.OperationException;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.runtime.Location;
import dev.lantern.gateway.card.Card;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import java.time.Year;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "test",
    description = {
      "Check an acquirer's files, and try a sign-on, a sale, an inquiry, a capture and reversals.",
      "It needs no running cluster. Run it on a gateway's machine."
    })
final class AcquirerTestCommand implements Callable<Integer> {
  private static final Pattern EXPIRY = Pattern.compile("(0?[1-9]|1[0-2])/(?:20)?([0-9]{2})");

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Parameters(paramLabel = "NAME", description = AcquirerCommand.NAME_HELP)
  private String name = "";

  @Option(names = "--dry-run", description = "Only check the dialect and the credentials.")
  private boolean isDryRun;

  @Option(names = "--site", paramLabel = "SITE", description = "Whose endpoint to use. Default: a.")
  private Location site = Location.A;

  @Option(
      names = "--card",
      arity = "0..1",
      interactive = true,
      paramLabel = "NUMBER",
      description =
          "The acquirer's test card; asked for if omitted here. Default: 4242424242424242.")
  private String card = "4242424242424242";

  @Option(names = "--expiry", paramLabel = "MM/YY", description = "Default: next December.")
  private @Nullable String expiry;

  @Option(names = "--amount", paramLabel = "N", description = "In minor units. Default: 100.")
  private long amount = 100;

  @Option(names = "--currency", paramLabel = "CODE", description = "Default: usd.")
  private String currency = "usd";

  @Option(names = "--merchant-id", paramLabel = "ID", description = "As the acquirer assigned it.")
  private String merchantId = "";

  @Option(names = "--terminal-id", paramLabel = "ID", description = "As the acquirer assigned it.")
  private String terminalId = "";

  @Option(names = "--category", paramLabel = "MCC", description = "Default: 5999.")
  private String category = "5999";

  @Override
  public Integer call() throws InterruptedException {
    AuthorizeCall sale = createSale();
    HostSettings settings = HostSettings.readFiles(findProfile(cluster.readConfiguration()));
    System.out.println("files     ok");
    if (!isDryRun) {
      CardAcceptor.Builder acceptor =
          CardAcceptor.newBuilder().setCategory(category).setDescriptorText("LANTERN TEST");
      acceptor
          .addAccountsBuilder()
          .setAcquirer(name)
          .setMerchantId(merchantId)
          .setTerminalId(terminalId);
      AcquirerCheck.runSteps(settings, site, sale, acceptor.build(), System.out::println);
    }
    return 0;
  }

  private AcquirerProfile findProfile(ClusterConfiguration configuration) {
    return configuration.acquirers().stream()
        .filter(profile -> profile.name().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new OperationException(
                "The configuration has no acquirer '%s'; it has %s"
                    .formatted(
                        name,
                        configuration.acquirers().stream().map(AcquirerProfile::name).toList())));
  }

  private AuthorizeCall createSale() {
    String number = card.replaceAll("[ -]", "");
    if (!number.matches("[0-9]{12,19}") || !Card.hasValidCheckDigit(number)) {
      throw new OperationException("--card is not a card number");
    }
    Matcher date =
        EXPIRY.matcher(expiry == null ? "12/" + (Year.now(ZoneOffset.UTC).getValue() + 1) : expiry);
    if (!date.matches()) {
      throw new OperationException("--expiry must be MM/YY, got '" + expiry + "'");
    }
    if (amount < 1 || site == Location.THIRD) {
      throw new OperationException("--amount must be at least 1, and --site must be a or b");
    }
    AuthorizeCall.Builder sale =
        AuthorizeCall.newBuilder()
            .setCardNumber(number)
            .setExpiryMonth(Integer.parseInt(date.group(1)))
            .setExpiryYear(2000 + Integer.parseInt(date.group(2)));
    sale.getOperationBuilder().setAmount(amount).setCurrency(currency.toLowerCase(Locale.ROOT));
    return sale.build();
  }
}
