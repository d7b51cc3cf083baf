package dev.lantern.gateway.parameters;

import java.nio.charset.StandardCharsets;

/** Gives the tests of other packages access to the form decoder. */
public final class TestParameters {
  private TestParameters() {}

  public static Parameters decodeForm(String form) {
    ParameterTree tree = new ParameterTree();
    FormDecoder.decodeForm(form.getBytes(StandardCharsets.UTF_8), tree);
    return new Parameters(tree);
  }
}
