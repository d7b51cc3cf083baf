package dev.lantern.gateway.validation;

import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.Contact;
import dev.lantern.gateway.proto.CustomerDetails;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import java.time.YearMonth;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Applies the parameters of a request to a customer or a saved card. An empty value unsets. */
public final class CustomerParameters {
  /** In the order in which they are rendered. */
  public static final List<String> TEXT_FIELDS =
      List.of("business_name", "description", "email", "individual_name", "name", "phone");

  public static final String EMAIL = "email";
  public static final String TAX_EXEMPT = "tax_exempt";
  public static final String DEFAULT_METHOD = "default_payment_method";
  public static final String INVOICE_SETTINGS = "invoice_settings";
  public static final Set<String> KEYS =
      Stream.concat(
              TEXT_FIELDS.stream(),
              Stream.of(
                  "address",
                  INVOICE_SETTINGS,
                  "metadata",
                  "preferred_locales",
                  "shipping",
                  TAX_EXEMPT))
          .collect(Collectors.toUnmodifiableSet());

  private static final int MAX_TEXT_LENGTH = 1_000;
  private static final int MAX_LOCALE_COUNT = 20;
  private static final int MAX_LOCALE_LENGTH = 35;

  private CustomerParameters() {}

  /** Returns {@code customer} with the fields that {@code parameters} name replaced. */
  public static CustomerDetails mergeCustomer(Parameters parameters, CustomerDetails customer) {
    CustomerDetails.Builder merged = customer.toBuilder();
    parameters.findChoice(TAX_EXEMPT, List.of("exempt", "none", "reverse"));
    mergeFields(parameters, TEXT_FIELDS, merged.getContactBuilder());
    mergeFields(parameters, List.of(TAX_EXEMPT), merged.getContactBuilder());
    if (parameters.containsKey("address")) {
      CommonParameters.parseAddress(parameters, merged.getContactBuilder().clearAddress());
    }
    if (parameters.findObject("shipping") instanceof Parameters shipping) {
      merged.setShipping(CommonParameters.parseContact(shipping, ContactFields.CUSTOMER_SHIPPING));
    } else if (parameters.containsKey("shipping")) {
      merged.clearShipping();
    }
    if (parameters.containsKey("preferred_locales")) {
      merged.clearPreferredLocales().addAllPreferredLocales(parseLocales(parameters));
    }
    if (parameters.findObject(INVOICE_SETTINGS) instanceof Parameters settings) {
      merged.setDefaultPaymentMethodId(
          settings
              .requireKnownKeys(Set.of(DEFAULT_METHOD))
              .getOptionalText(DEFAULT_METHOD, MAX_TEXT_LENGTH));
    }
    return merged
        .clearMetadata()
        .addAllMetadata(CommonParameters.mergeMetadata(parameters, customer.getMetadataList()))
        .build();
  }

  /** Returns {@code method} with the fields that {@code parameters} name replaced. */
  public static PaymentMethodDetails mergeMethod(
      Parameters parameters, PaymentMethodDetails method, long nowMillis) {
    parameters.requireKnownKeys(Set.of("allow_redisplay", "billing_details", "card", "metadata"));
    PaymentMethodDetails.Builder merged = method.toBuilder();
    if (parameters.findObject("card") instanceof Parameters card) {
      YearMonth expiry =
          CardParameters.parseExpiry(
              card.requireKnownKeys(Set.of("exp_month", "exp_year")),
              card.containsKey("exp_month")
                  ? card.requireInteger("exp_month")
                  : method.getExpiryMonth(),
              card.containsKey("exp_year")
                  ? card.requireInteger("exp_year")
                  : method.getExpiryYear(),
              nowMillis);
      merged.setExpiryMonth(expiry.getMonthValue()).setExpiryYear(expiry.getYear());
    }
    if (parameters.findObject("billing_details") instanceof Parameters billing) {
      Contact named = CommonParameters.parseContact(billing, ContactFields.BILLING);
      Contact.Builder contact = merged.getBillingDetailsBuilder();
      billing.getKeys().forEach(contact::removeFields);
      if (billing.findObject("address") instanceof Parameters address) {
        address.getKeys().forEach(contact::removeAddress);
      } else if (billing.containsKey("address")) {
        contact.clearAddress();
      }
      contact.mergeFrom(named);
    }
    return merged
        .clearMetadata()
        .addAllMetadata(CommonParameters.mergeMetadata(parameters, method.getMetadataList()))
        .build();
  }

  private static void mergeFields(
      Parameters parameters, List<String> names, Contact.Builder target) {
    for (String name : names) {
      String value = parameters.getOptionalText(name, MAX_TEXT_LENGTH);
      if (!value.isEmpty()) {
        target.putFields(name, value);
      } else if (parameters.containsKey(name)) {
        target.removeFields(name);
      }
    }
  }

  private static List<String> parseLocales(Parameters parameters) {
    List<String> locales = parameters.getTextList("preferred_locales");
    if (locales.size() > MAX_LOCALE_COUNT
        || locales.stream().anyMatch(locale -> locale.length() > MAX_LOCALE_LENGTH)) {
      throw parameters.createError(
          "preferred_locales",
          "it can have at most %d locales of %d characters"
              .formatted(MAX_LOCALE_COUNT, MAX_LOCALE_LENGTH));
    }
    return locales;
  }
}
