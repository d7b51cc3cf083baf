package dev.lantern.gateway.api;

import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.MetadataEntry;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.validation.CommonParameters;
import dev.lantern.gateway.webhook.StripeEventTypes;
import dev.lantern.payments.operation.EventType;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.webhook.proto.WebhookEndpoint;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Validates the parameters that create or change a webhook endpoint. */
final class WebhookParameters {
  private static final String URL = "url";
  private static final String ENABLED_EVENTS = "enabled_events";
  private static final String DESCRIPTION = "description";
  private static final String METADATA = "metadata";
  private static final String API_VERSION = "api_version";
  private static final String CONNECT = "connect";
  private static final String DISABLED = "disabled";
  private static final int MAX_URL_LENGTH = 2_048;
  private static final int MAX_DESCRIPTION_LENGTH = 1_000;

  private static final int MAX_METADATA_COUNT = 50;

  /** Returns why a URL is refused, if it is. */
  interface UrlCheck {
    Optional<String> findRefusal(String url);
  }

  private WebhookParameters() {}

  static WebhookEndpoint.Builder parseNewEndpoint(
      Parameters parameters, String requestApiVersion, UrlCheck urlCheck) {
    parameters.requireKnownKeys(
        Set.of(URL, ENABLED_EVENTS, DESCRIPTION, METADATA, API_VERSION, CONNECT));
    if (parameters.getFlag(CONNECT)) {
      throw parameters.createError(CONNECT, "Lantern has no connected accounts");
    }
    String apiVersion = parameters.getOptionalText(API_VERSION, ApiCall.MAX_API_VERSION_LENGTH);
    WebhookEndpoint.Builder endpoint =
        WebhookEndpoint.newBuilder()
            .setApiVersion(apiVersion.isEmpty() ? requestApiVersion : apiVersion);
    return applyCommonParameters(endpoint, parameters, urlCheck);
  }

  static WebhookEndpoint applyUpdate(
      WebhookEndpoint endpoint, Parameters parameters, UrlCheck urlCheck) {
    parameters.requireKnownKeys(Set.of(URL, ENABLED_EVENTS, DESCRIPTION, METADATA, DISABLED));
    WebhookEndpoint.Builder updated = endpoint.toBuilder();
    if (parameters.getKeys().contains(DISABLED)) {
      // An empty value would read as false, and enable the endpoint.
      parameters.requireText(DISABLED);
      updated.setIsDisabled(parameters.getFlag(DISABLED));
    }
    return applyCommonParameters(updated, parameters, urlCheck).build();
  }

  private static WebhookEndpoint.Builder applyCommonParameters(
      WebhookEndpoint.Builder endpoint, Parameters parameters, UrlCheck urlCheck) {
    List<String> keys = parameters.getKeys();
    if (keys.contains(URL) || endpoint.getUrl().isEmpty()) {
      parameters.requireText(URL);
      endpoint.setUrl(parameters.getOptionalText(URL, MAX_URL_LENGTH));
      urlCheck
          .findRefusal(endpoint.getUrl())
          .ifPresent(reason -> {
            throw parameters.createError(URL, reason);
          });
    }
    if (keys.contains(ENABLED_EVENTS) || endpoint.getEnabledEventsCount() == 0) {
      applyEvents(endpoint, parameters);
    }
    if (keys.contains(DESCRIPTION)) {
      endpoint.setDescription(parameters.getOptionalText(DESCRIPTION, MAX_DESCRIPTION_LENGTH));
    }
    if (keys.contains(METADATA)) {
      applyMetadata(endpoint, parameters);
    }
    return endpoint;
  }

  private static void applyEvents(WebhookEndpoint.Builder endpoint, Parameters parameters) {
    List<String> types = parameters.getTextList(ENABLED_EVENTS).stream().distinct().toList();
    if (types.isEmpty()) {
      throw ApiException.ofMissingParameter(ENABLED_EVENTS);
    }
    Set<Listing> listings = new LinkedHashSet<>();
    for (String type : types) {
      List<EventType> matches = EventType.findTypes(type).toList();
      if (matches.isEmpty() && !StripeEventTypes.isUnsentType(type)) {
        throw parameters.createError(
            ENABLED_EVENTS, "no event has the type " + ApiException.quoteInput(type));
      }
      matches.stream()
          .filter(match -> match.getIndex() == 0)
          .forEach(match -> listings.addAll(match.getListings()));
    }
    endpoint
        .clearEnabledEvents()
        .addAllEnabledEvents(types)
        .clearListings()
        .addAllListings(listings);
  }

  /** An empty value unsets its key, and an empty {@code metadata} unsets all. */
  private static void applyMetadata(WebhookEndpoint.Builder endpoint, Parameters parameters) {
    List<MetadataEntry> entries = CommonParameters.parseMetadata(parameters);
    Parameters changes = parameters.findObject(METADATA);
    if (changes == null) {
      endpoint.clearMetadata();
    } else {
      changes.getKeys().forEach(endpoint::removeMetadata);
    }
    entries.forEach(entry -> endpoint.putMetadata(entry.getKey(), entry.getValue()));
    if (endpoint.getMetadataCount() > MAX_METADATA_COUNT) {
      throw parameters.createError(METADATA, "it would exceed " + MAX_METADATA_COUNT + " keys");
    }
  }
}
