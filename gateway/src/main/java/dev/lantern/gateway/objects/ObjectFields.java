package dev.lantern.gateway.objects;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.gateway.proto.Contact;
import dev.lantern.gateway.proto.MetadataEntry;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.validation.ContactFields;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tools.jackson.core.JsonGenerator;

/** Reads stored details, and writes the properties that several objects share. */
public final class ObjectFields {
  private ObjectFields() {}

  /** Decodes the {@code details} of an operation. */
  public static ObjectDetails parseDetails(ByteString details) {
    return MessageTypes.parseMessage(ObjectDetails.getDefaultInstance(), details);
  }

  /** Starts an object and writes {@code id}, {@code object} and {@code created}. */
  static void startObject(JsonGenerator json, ObjectType type, long reference, long createdAtMs) {
    startObject(json, type, type.formatId(reference), createdAtMs);
  }

  static void startObject(JsonGenerator json, ObjectType type, String id, long createdAtMs) {
    json.writeStartObject()
        .writeStringProperty("id", id)
        .writeStringProperty("object", type.getLabel());
    writeTime(json, "created", createdAtMs);
  }

  static void writeTime(JsonGenerator json, String name, long unixMillis) {
    json.writeNumberProperty(name, TimeUnit.MILLISECONDS.toSeconds(unixMillis));
  }

  static void writeNullableString(JsonGenerator json, String name, String value) {
    if (value.isEmpty()) {
      json.writeNullProperty(name);
    } else {
      json.writeStringProperty(name, value);
    }
  }

  static void writeMetadata(JsonGenerator json, List<MetadataEntry> entries) {
    json.writeObjectPropertyStart("metadata");
    for (MetadataEntry entry : entries) {
      json.writeStringProperty(entry.getKey(), entry.getValue());
    }
    json.writeEndObject();
  }

  static void writeContact(
      JsonGenerator json, String name, Contact contact, List<String> fieldNames) {
    writeAddress(json.writeObjectPropertyStart(name), contact);
    for (String field : fieldNames) {
      writeNullableString(json, field, contact.getFieldsOrDefault(field, ""));
    }
    json.writeEndObject();
  }

  static void writeAddress(JsonGenerator json, Contact contact) {
    json.writeObjectPropertyStart("address");
    for (String field : ContactFields.ADDRESS) {
      writeNullableString(json, field, contact.getAddressOrDefault(field, ""));
    }
    json.writeEndObject();
  }
}
