package dev.lantern.gateway.admin.merchants;

import dev.lantern.common.config.ConfigurationChecks;
import dev.lantern.gateway.validation.StatementDescriptors;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import dev.lantern.payments.acquirer.proto.CardAcceptor.EntryMode;
import dev.lantern.payments.merchants.proto.AcceptorChange;
import dev.lantern.payments.merchants.proto.AccountChange;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What acquirers are told about a merchant. In a change, null keeps a value, and an empty string or
 * {@code none} removes it. The constructor normalizes the values, and throws for an invalid one.
 */
public record MerchantProfile(
    @Nullable String category,
    @Nullable String descriptor,
    @Nullable String city,
    @Nullable String country,
    @Nullable String postalCode,
    @Nullable String entryMode,
    List<Account> accounts) {
  private static final Pattern CATEGORY = Pattern.compile("[0-9]{3,4}");
  private static final Pattern IDENTIFIER = Pattern.compile("[!-~]([ -~]{0,38}[!-~])?");
  private static final int MAX_CITY_LENGTH = 40;
  private static final int MAX_ACCOUNT_COUNT = 64;

  public static final MerchantProfile EMPTY =
      new MerchantProfile(null, null, null, null, null, null, List.of());

  /** The identifiers that {@code acquirer} has assigned to the merchant. */
  public record Account(String acquirer, @Nullable String merchantId, @Nullable String terminalId) {
    public Account {
      ConfigurationChecks.requireName("acquirer", acquirer);
      merchantId = normalizeValue(merchantId, text -> checkIdentifier("merchant_id", text));
      terminalId = normalizeValue(terminalId, text -> checkIdentifier("terminal_id", text));
      ConfigurationChecks.require(
          merchantId != null || terminalId != null,
          "acquirer " + acquirer + " needs merchant_id or terminal_id");
    }

    private AccountChange toChange() {
      AccountChange.Builder change = AccountChange.newBuilder().setAcquirer(acquirer);
      Optional.ofNullable(merchantId).ifPresent(change::setMerchantId);
      Optional.ofNullable(terminalId).ifPresent(change::setTerminalId);
      return change.build();
    }
  }

  public MerchantProfile {
    category = normalizeValue(category, MerchantProfile::parseCategory);
    descriptor = normalizeValue(descriptor, StatementDescriptors::parseMerchantDescriptor);
    city = normalizeValue(city, MerchantProfile::checkCity);
    country = normalizeValue(country, MerchantProfile::parseCountry);
    postalCode = normalizeValue(postalCode, text -> checkIdentifier("postal_code", text));
    entryMode = normalizeValue(entryMode, MerchantProfile::parseEntryMode);
    accounts = List.copyOf(Objects.requireNonNullElse(accounts, List.of()));
    ConfigurationChecks.requireRange(
        "The number of accounts", accounts.size(), 0, MAX_ACCOUNT_COUNT);
  }

  static MerchantProfile fromMessage(CardAcceptor acceptor) {
    return new MerchantProfile(
        acceptor.getCategory(),
        acceptor.getDescriptorText(),
        acceptor.getCity(),
        acceptor.getCountry(),
        acceptor.getPostalCode(),
        acceptor.getEntryMode().name(),
        acceptor.getAccountsList().stream()
            .map(account ->
                new Account(
                    account.getAcquirer(), account.getMerchantId(), account.getTerminalId()))
            .toList());
  }

  AcceptorChange toChange(int merchantNumber) {
    AcceptorChange.Builder change = AcceptorChange.newBuilder().setNumber(merchantNumber);
    Optional.ofNullable(category).ifPresent(change::setCategory);
    Optional.ofNullable(descriptor).ifPresent(change::setDescriptorText);
    Optional.ofNullable(city).ifPresent(change::setCity);
    Optional.ofNullable(country).ifPresent(change::setCountry);
    Optional.ofNullable(postalCode).ifPresent(change::setPostalCode);
    if (entryMode != null) {
      change.setEntryMode(
          entryMode.equals("mail_order") ? EntryMode.MAIL_ORDER : EntryMode.ECOMMERCE);
    }
    accounts.forEach(account -> change.addAccounts(account.toChange()));
    return change.build();
  }

  private static @Nullable String normalizeValue(
      @Nullable String value, UnaryOperator<String> parser) {
    if (value == null) {
      return null;
    }
    return value.isEmpty() || value.equalsIgnoreCase("none") ? "" : parser.apply(value);
  }

  /** A spreadsheet drops the leading zero of a code such as 0742. */
  private static String parseCategory(String text) {
    ConfigurationChecks.require(
        CATEGORY.matcher(text).matches(), "category '" + text + "' is not a code of four digits");
    return text.length() == 3 ? "0" + text : text;
  }

  private static String checkCity(String text) {
    ConfigurationChecks.requireRange(
        "The length of city",
        MerchantAdminApi.requireText("city", text).length(),
        1,
        MAX_CITY_LENGTH);
    return text;
  }

  private static String parseCountry(String text) {
    String code = text.toUpperCase(Locale.ROOT);
    ConfigurationChecks.require(
        Locale.getISOCountries(Locale.IsoCountryCode.PART1_ALPHA2).contains(code),
        "country '" + text + "' is not a code of two letters, such as US");
    return code;
  }

  private static String parseEntryMode(String text) {
    return switch (text.toLowerCase(Locale.ROOT).replaceAll("[^a-z]", "")) {
      case "ecommerce" -> "ecommerce";
      case "mailorder", "moto" -> "mail_order";
      default ->
          throw new IllegalArgumentException(
              "entry_mode '" + text + "' is neither ecommerce nor mail_order");
    };
  }

  private static String checkIdentifier(String name, String text) {
    ConfigurationChecks.require(
        IDENTIFIER.matcher(text).matches(), name + " must have 1 to 40 printable ASCII characters");
    return text;
  }
}
