package dev.lantern.gateway.validation;

import java.util.List;

/** The field names of billing and shipping details, in the order in which they are rendered. */
public final class ContactFields {
  public static final List<String> BILLING = List.of("email", "name", "phone", "tax_id");
  public static final List<String> SHIPPING =
      List.of("carrier", "name", "phone", "tracking_number");
  public static final List<String> CUSTOMER_SHIPPING = List.of("name", "phone");
  public static final List<String> ADDRESS =
      List.of("city", "country", "line1", "line2", "postal_code", "state");

  private ContactFields() {}
}
