package dev.lantern.gateway.validation;

import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.Contact;
import dev.lantern.gateway.proto.MetadataEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Validates the parameters that several endpoints share. */
public final class CommonParameters {
  static final int MAX_METADATA_KEY_COUNT = 50;
  private static final int MAX_METADATA_KEY_LENGTH = 40;
  private static final int MAX_VALUE_LENGTH = 500;

  private CommonParameters() {}

  /** Returns the entries of {@code metadata} that have a value, in key order. */
  public static List<MetadataEntry> parseMetadata(Parameters parameters) {
    Parameters metadata = parameters.findObject("metadata");
    if (metadata == null) {
      return List.of();
    }
    List<MetadataEntry> entries = new ArrayList<>();
    for (String key : metadata.getKeys()) {
      if (key.isEmpty()
          || key.codePointCount(0, key.length()) > MAX_METADATA_KEY_LENGTH
          || key.contains("[")
          || key.contains("]")) {
        throw metadata.createError(
            key, "a key must have 1 to " + MAX_METADATA_KEY_LENGTH + " characters and no bracket");
      }
      String value = metadata.getOptionalText(key, MAX_VALUE_LENGTH);
      if (!value.isEmpty()) {
        entries.add(MetadataEntry.newBuilder().setKey(key).setValue(value).build());
      }
    }
    return requireKeyLimit(parameters, entries);
  }

  /**
   * Returns {@code previous} with the entries of {@code metadata}, in key order. An empty value
   * removes its key, and an empty {@code metadata} removes all.
   */
  public static List<MetadataEntry> mergeMetadata(
      Parameters parameters, List<MetadataEntry> previous) {
    Parameters metadata = parameters.findObject("metadata");
    if (metadata == null) {
      return parameters.containsKey("metadata") ? List.of() : previous;
    }
    return requireKeyLimit(
        parameters,
        Stream.concat(
                previous.stream().filter(entry -> !metadata.containsKey(entry.getKey())),
                parseMetadata(parameters).stream())
            .sorted(Comparator.comparing(MetadataEntry::getKey))
            .toList());
  }

  private static List<MetadataEntry> requireKeyLimit(
      Parameters parameters, List<MetadataEntry> entries) {
    if (entries.size() > MAX_METADATA_KEY_COUNT) {
      throw parameters.createError(
          "metadata", "it can have at most " + MAX_METADATA_KEY_COUNT + " keys");
    }
    return entries;
  }

  static Contact parseContact(Parameters parameters, List<String> fieldNames) {
    Set<String> knownKeys = new HashSet<>(fieldNames);
    knownKeys.add("address");
    Contact.Builder contact = Contact.newBuilder();
    copyFields(parameters.requireKnownKeys(knownKeys), fieldNames, contact::putFields);
    parseAddress(parameters, contact);
    return contact.build();
  }

  static void parseAddress(Parameters parameters, Contact.Builder contact) {
    Parameters address = parameters.findObject("address");
    if (address != null) {
      address.requireKnownKeys(Set.copyOf(ContactFields.ADDRESS));
      copyFields(address, ContactFields.ADDRESS, contact::putAddress);
    }
  }

  private static void copyFields(
      Parameters parameters, List<String> fieldNames, BiConsumer<String, String> target) {
    for (String name : fieldNames) {
      String value = parameters.getOptionalText(name, MAX_VALUE_LENGTH);
      if (!value.isEmpty()) {
        target.accept(name, value);
      }
    }
  }
}
