package dev.lantern.sandbox.verify;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * A pain.001 message as a bank reads it.
 *
 * @param hasCorrectTotals whether the group header's count and sum are those of the transfers
 */
record BankFile(List<Transfer> transfers, boolean hasCorrectTotals) {
  /** {@code amount} is in minor units, by the JDK's table of currencies. */
  record Transfer(String endToEndId, String currency, long amount) {}

  static BankFile readFile(Path file) throws IOException {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      return readDocument(factory.createXMLStreamReader(input));
    } catch (XMLStreamException | ArithmeticException | IllegalArgumentException e) {
      throw new IOException("Cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  private static BankFile readDocument(XMLStreamReader xml) throws XMLStreamException {
    List<Transfer> transfers = new ArrayList<>();
    Map<String, BigDecimal> header = new HashMap<>();
    BigDecimal sum = BigDecimal.ZERO;
    String id = "";
    while (xml.hasNext()) {
      String name = xml.next() == XMLStreamConstants.START_ELEMENT ? xml.getLocalName() : "";
      switch (name) {
        case "NbOfTxs", "CtrlSum" -> header.putIfAbsent(name, new BigDecimal(xml.getElementText()));
        case "EndToEndId" -> id = xml.getElementText();
        case "InstdAmt" -> {
          String code = xml.getAttributeValue(null, "Ccy");
          BigDecimal amount = new BigDecimal(xml.getElementText());
          int exponent = Currency.getInstance(code).getDefaultFractionDigits();
          sum = sum.add(amount);
          transfers.add(
              new Transfer(
                  id,
                  code.toLowerCase(Locale.ROOT),
                  amount.movePointRight(exponent).longValueExact()));
        }
        default -> {}
      }
    }
    BigDecimal missing = BigDecimal.ONE.negate();
    return new BankFile(
        transfers,
        header.getOrDefault("NbOfTxs", missing).intValue() == transfers.size()
            && header.getOrDefault("CtrlSum", missing).compareTo(sum) == 0);
  }
}
