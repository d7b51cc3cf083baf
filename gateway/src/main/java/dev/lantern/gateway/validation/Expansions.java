package dev.lantern.gateway.validation;

import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.request.ApiException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The fields in which a response holds an object in place of its id.
 *
 * @param paths as in the parameter {@code expand}. A path also expands the fields that it passes.
 */
public record Expansions(List<String> paths) {
  public static final Expansions NONE = new Expansions(List.of());

  public static final String BALANCE_TRANSACTION = "balance_transaction";
  public static final String CHARGE = "charge";
  public static final String CHARGES = "charges";
  public static final String LATEST_CHARGE = "latest_charge";
  public static final String PAYMENT_METHOD = "payment_method";
  public static final String REFUNDS = "refunds";

  /** The field of a list that holds its items. */
  public static final String ITEMS = "data";

  public static final List<String> INTENT_PATHS =
      List.of(
          PAYMENT_METHOD,
          LATEST_CHARGE,
          "latest_charge.balance_transaction",
          CHARGES,
          "charges.data.balance_transaction");
  public static final List<String> CHARGE_PATHS =
      List.of(BALANCE_TRANSACTION, REFUNDS, "refunds.data.balance_transaction");
  public static final List<String> REFUND_PATHS = List.of(BALANCE_TRANSACTION, CHARGE);

  /** The API version that removed PaymentIntent.charges and stopped including Charge.refunds. */
  private static final String FIRST_VERSION_WITHOUT_LISTS = "2022-11-15";

  /** Validates {@code expand}, whose elements must be among {@code knownPaths}. */
  public static Expansions parseExpansions(Parameters parameters, List<String> knownPaths) {
    List<String> paths = parameters.getTextList("expand");
    for (String path : paths) {
      if (!knownPaths.contains(path)) {
        throw parameters.createError(
            "expand",
            ApiException.quoteInput(path)
                + " cannot be expanded; use "
                + String.join(", ", knownPaths));
      }
    }
    return paths.isEmpty() ? NONE : new Expansions(paths);
  }

  /** Validates {@code expand} of a list, and returns the expansions of each item. */
  public static Expansions parseItemExpansions(Parameters parameters, List<String> itemPaths) {
    return parseExpansions(parameters, itemPaths.stream().map(path -> ITEMS + "." + path).toList())
        .getNested(ITEMS);
  }

  /** Returns whether objects of {@code apiVersion} include their Charges and their Refunds. */
  public static boolean includesLists(String apiVersion) {
    return apiVersion.startsWith("20") && apiVersion.compareTo(FIRST_VERSION_WITHOUT_LISTS) < 0;
  }

  /** Returns these expansions and, if {@code isIncluded}, {@code field}. */
  public Expansions addField(String field, boolean isIncluded) {
    return isIncluded
        ? new Expansions(Stream.concat(paths.stream(), Stream.of(field)).toList())
        : this;
  }

  public boolean containsField(String field) {
    return !paths.isEmpty() && (paths.contains(field) || !getNested(field).paths.isEmpty());
  }

  /** Returns the expansions within the object in {@code field}. */
  public Expansions getNested(String field) {
    String prefix = field + ".";
    return new Expansions(
        paths.stream()
            .filter(path -> path.startsWith(prefix))
            .map(path -> path.substring(prefix.length()))
            .toList());
  }
}
