package dev.lantern.acquirer.iso.dialect;

import dev.lantern.acquirer.iso.wire.IsoMessage;
import dev.lantern.acquirer.iso.wire.WireFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The network management requests that a host sends, and how they are answered. */
public final class NetworkManagement {
  /** What a request of the host asks for. */
  public enum Function {
    SIGN_ON,
    SIGN_OFF,
    KEY_CHANGE,
    /** An echo or a notice that needs only a response. */
    ECHO
  }

  private final WireFormat format;
  private final int type;
  private final FieldReader functionReader;
  private final Map<String, Function> functions = new HashMap<>();
  private final List<Integer> returnedFields = new ArrayList<>();
  private final int responseCodeField;
  private final String acceptedCode;
  private final String refusedCode;

  NetworkManagement(YamlNode section, YamlNode responseCode, WireFormat format) {
    this.format = format;
    section.allowKeys(
        "type", "function", "functions", "returned_fields", "accepted_code", "refused_code");
    type = MessageDefinition.parseType(section.getChild("type"));
    functionReader = FieldReader.parseReader(section.getChild("function"), format);
    section
        .getSection("functions")
        .getEntries()
        .forEach((name, codes) ->
            codes
                .getTexts()
                .forEach(code -> functions.put(code, codes.parseConstant(name, Function.class))));
    for (YamlNode item : section.getChild("returned_fields").getItems()) {
      returnedFields.add(FieldReader.parseFieldNumber(item, item.getText(), format));
    }
    responseCodeField = FieldReader.parseReader(responseCode, format).number();
    acceptedCode = parseCode(section.getChild("accepted_code"));
    refusedCode = parseCode(section.getChild("refused_code"));
  }

  public boolean isRequest(IsoMessage message) {
    return message.getType() / 10 == type / 10;
  }

  public @Nullable Function findFunction(IsoMessage request) {
    return functions.get(functionReader.readValue(request).strip());
  }

  public IsoMessage createResponse(IsoMessage request, boolean isAccepted) {
    IsoMessage response = new IsoMessage(format, IsoMessage.getResponseType(type));
    returnedFields.forEach(number -> response.copyField(number, request));
    return response.setField(responseCodeField, isAccepted ? acceptedCode : refusedCode);
  }

  private String parseCode(YamlNode node) {
    return node.evaluate(() ->
        new IsoMessage(format, type)
            .setField(responseCodeField, node.getText())
            .getField(responseCodeField));
  }
}
