package dev.lantern.acquirer.iso.dialect;

import dev.lantern.acquirer.iso.wire.FieldFormat;
import dev.lantern.acquirer.iso.wire.IsoMessage;
import dev.lantern.acquirer.iso.wire.WireFormat;
import dev.lantern.acquirer.link.CallContext;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** One request of a dialect, and its response. */
public final class MessageDefinition {
  private static final int PROCESSING_CODE = 3;

  /** The variables that can hold a value of a profile that is never truncated. */
  private static final Set<Variable> PROFILE_VARIABLES =
      EnumSet.of(
          Variable.MERCHANT_ID,
          Variable.TERMINAL_ID,
          Variable.MERCHANT_CATEGORY,
          Variable.MERCHANT_COUNTRY,
          Variable.MERCHANT_POSTAL_CODE,
          Variable.ENTRY_MODE,
          Variable.TRANSACTIONS);

  /** A field's value is the concatenation of its parts. */
  private record Field(int number, List<Template> parts, YamlNode position) {
    String render(CallValues values) {
      String value = "";
      for (int index = 0; index < parts.size(); index++) {
        value = Template.joinTexts(value, parts.get(index).render(values));
      }
      return value;
    }
  }

  private final MessageKind kind;
  private final WireFormat format;
  private final Rows rows;
  private final int type;
  private final int repeatType;
  private final int responseType;
  private final List<Field> fields = new ArrayList<>();
  private final List<Field> profileFields;
  private final int[] matchFields;
  private final ResponseReader reader;
  private final String processingCode;

  /** Parses {@code message}, which inherits the sections of the same name in {@code root}. */
  MessageDefinition(
      MessageKind kind,
      YamlNode message,
      YamlNode root,
      WireFormat format,
      TemplateScope scope,
      Rows rows) {
    this.kind = kind;
    this.format = format;
    this.rows = rows;
    message.allowKeys(
        "like", "type", "repeat_type", "response_type", "fields", "match", "read", "codes");
    type = parseType(message.getChild("type"));
    repeatType = message.getOrDefault("repeat_type", MessageDefinition::parseType, type);
    responseType =
        message.getOrDefault(
            "response_type", MessageDefinition::parseType, IsoMessage.getResponseType(type));
    message.getChild("fields").getEntries().forEach((key, node) -> addField(key, node, scope));
    profileFields =
        fields.stream()
            .filter(field -> !Collections.disjoint(getVariables(List.of(field)), PROFILE_VARIABLES))
            .toList();
    YamlNode match =
        message.findChild("match") instanceof YamlNode own ? own : root.getChild("match");
    matchFields =
        match.getItems().stream()
            .mapToInt(item -> FieldReader.parseFieldNumber(item, item.getText(), format))
            .toArray();
    reader =
        new ResponseReader(
            kind,
            message.getSection("read").inheritFrom(root.getSection("read")),
            CodeMeaning.parseCodes(kind, root.getSection("codes"), message.getSection("codes")),
            rows,
            format);
    reader.checkDefinition(message);
    checkVariables(message);
    processingCode = checkSamples();
  }

  public MessageKind getKind() {
    return kind;
  }

  public int getResponseType() {
    return responseType;
  }

  /** Throws {@link IllegalArgumentException} if a value does not fit its field. */
  public IsoMessage createRequest(AcquirerCall call, long callId, CallContext context) {
    CallValues values = new CallValues(call, callId, context, rows);
    IsoMessage request =
        new IsoMessage(format, call.getReverse().getIsRepeat() ? repeatType : type);
    for (Field field : fields) {
      String value = field.render(values);
      if (!value.isEmpty()) {
        request.setField(field.number(), value);
      }
    }
    return request;
  }

  /** Returns what a request and its response have in common. */
  public String getMatchKey(IsoMessage message) {
    String key = message.getUncheckedField(matchFields[0]);
    for (int index = 1; index < matchFields.length; index++) {
      key = key + '|' + message.getUncheckedField(matchFields[index]);
    }
    return key;
  }

  /** Returns false if {@code response} has the processing code of another request. */
  public boolean mayBeAnsweredBy(IsoMessage response) {
    String code = response.getUncheckedField(PROCESSING_CODE);
    // A host can change the account types, which follow the first two digits.
    return code.isEmpty()
        || processingCode.isEmpty()
        || code.regionMatches(0, processingCode, 0, 2);
  }

  public AcquirerResult.Builder readResult(IsoMessage response) {
    return reader.readResult(response);
  }

  public long readReference(IsoMessage response) {
    return reader.readReference(response);
  }

  public String readResponseCode(IsoMessage response) {
    return reader.readResponseCode(response);
  }

  Set<Variable> getVariables() {
    return getVariables(fields);
  }

  /** Throws {@link IllegalArgumentException} if a value of the context's merchant does not fit. */
  void checkMerchant(CallContext context) {
    for (Field field : profileFields) {
      try {
        String value =
            field.render(
                new CallValues(
                    SampleCalls.createCall(kind, 0), SampleCalls.CALL_ID, context, rows));
        if (!value.isEmpty()) {
          new IsoMessage(format, type).setField(field.number(), value);
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "field %d of messages.%s cannot hold %s: %s"
                .formatted(
                    field.number(),
                    kind.getName(),
                    getVariables(List.of(field)).stream()
                        .map(YamlNode::formatConstant)
                        .sorted()
                        .toList(),
                    e.getMessage()),
            e);
      }
    }
  }

  /** Refuses this {@code message} if its response could decide an open call of {@code other}. */
  void checkAmbiguity(MessageDefinition other, YamlNode message) {
    message.require(
        kind.isOperation()
            || !other.kind.isOperation()
            || responseType != other.responseType
            || getVariables(other.listMatchedFields()).contains(Variable.CALL_ID)
            || Arrays.stream(matchFields).allMatch(other::isMatched),
        "%s has the same response type, so it must match the fields %s too"
            .formatted(other.kind.getName(), Arrays.toString(matchFields)));
  }

  static int parseType(YamlNode node) {
    node.require(
        node.getText().matches("[0-9]{4}"),
        "expected four digits, such as 0200, got '" + node.text() + "'");
    return Integer.parseInt(node.getText());
  }

  private void addField(String key, YamlNode node, TemplateScope scope) {
    FieldFormat field = format.getField(FieldReader.parseFieldNumber(node, key, format));
    node.require(field.number() % Long.SIZE != 0, "this field is reserved for the MAC");
    List<Template> parts =
        node.getItems().stream()
            .map(part -> new Template(part, scope, field.getMaxValueLength()))
            .toList();
    fields.add(new Field(field.number(), parts, node));
  }

  private void checkVariables(YamlNode message) {
    Set<Variable> variables = getVariables();
    for (List<Variable> alternatives : RequiredVariables.getRequirements(kind)) {
      requireAny(message, "fields", variables, alternatives);
    }
    message.require(
        !variables.contains(Variable.TRANSACTIONS) || rows.transaction() != null,
        "{transactions} needs rows.transaction");
    message.require(
        !variables.contains(Variable.TOTALS) || rows.total() != null, "{totals} needs rows.total");
    List<Field> matchedFields = listMatchedFields();
    message.require(
        matchedFields.size() == matchFields.length,
        "match is " + Arrays.toString(matchFields) + ", but fields lacks one of them");
    for (List<Variable> alternatives : RequiredVariables.getMatchRequirements(kind)) {
      requireAny(message, "the fields under match", getVariables(matchedFields), alternatives);
    }
  }

  private List<Field> listMatchedFields() {
    return fields.stream().filter(field -> isMatched(field.number())).toList();
  }

  private boolean isMatched(int fieldNumber) {
    return Arrays.stream(matchFields).anyMatch(number -> number == fieldNumber);
  }

  /** Finds the values that cannot fit now, and returns the processing code if it is constant. */
  private String checkSamples() {
    String constantCode = "";
    for (Field field : fields) {
      for (AcquirerCall call : SampleCalls.createCalls(kind)) {
        CallValues values = new CallValues(call, SampleCalls.CALL_ID, SampleCalls.CONTEXT, rows);
        String value = field.position().evaluate(() -> field.render(values));
        if (!value.isEmpty()) {
          IsoMessage sample =
              field
                  .position()
                  .evaluate(() -> new IsoMessage(format, type).setField(field.number(), value));
          if (field.number() == PROCESSING_CODE && getVariables(List.of(field)).isEmpty()) {
            constantCode = sample.getField(PROCESSING_CODE);
          }
        }
      }
    }
    return constantCode;
  }

  private static void requireAny(
      YamlNode message,
      String subject,
      Collection<Variable> variables,
      List<Variable> alternatives) {
    message.require(
        !Collections.disjoint(variables, alternatives),
        alternatives.stream()
            .map(variable -> "{" + YamlNode.formatConstant(variable) + "}")
            .collect(Collectors.joining(" or ", subject + " must contain ", "")));
  }

  private static Set<Variable> getVariables(List<Field> fields) {
    return fields.stream()
        .flatMap(field -> field.parts().stream())
        .flatMap(part -> part.getVariables().stream())
        .collect(Collectors.toSet());
  }
}
