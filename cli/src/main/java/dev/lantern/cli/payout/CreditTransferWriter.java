package dev.lantern.cli.payout;

import dev.lantern.common.money.Currencies;
import dev.lantern.payments.merchants.BankAccounts;
import dev.lantern.payments.operation.PayoutKeys;
import dev.lantern.payments.proto.BankAccount;
import dev.lantern.payments.proto.PayoutOrder;
import dev.lantern.payments.proto.PayoutRun;
import dev.lantern.payments.proto.RunRecord;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** Writes a run as an ISO 20022 pain.001.001.09 message, with one payment block a currency. */
final class CreditTransferWriter {
  private static final String NAMESPACE = "urn:iso:std:iso:20022:tech:xsd:pain.001.001.09";

  /** The limit of SEPA, which is half of the schema's. */
  private static final int MAX_NAME_LENGTH = 70;

  private static final DateTimeFormatter MESSAGE_TIME =
      DateTimeFormatter.ofPattern("uuuuMMddHHmmss", Locale.ROOT).withZone(ZoneOffset.UTC);

  /** What XML 1.0 cannot contain. Control characters are refused when a name is stored. */
  private static final Pattern INVALID_CHARACTERS = Pattern.compile("[\\p{Cs}\\uFFFE\\uFFFF]");

  private final XMLStreamWriter xml;
  private final PayoutRun run;

  private CreditTransferWriter(XMLStreamWriter xml, PayoutRun run) {
    this.xml = xml;
    this.run = run;
  }

  /** Returns whether the bank gets a file for {@code record}. */
  static boolean hasTransfers(RunRecord record) {
    return record.getOrdersCount() > 0 && !record.getRun().getIsExternal();
  }

  /** The same record always gives the same bytes, so a bank recognizes a repeated upload. */
  static void writeMessage(RunRecord record, OutputStream output) throws IOException {
    Writer writer = new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8));
    try {
      XMLStreamWriter xml = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(writer);
      new CreditTransferWriter(xml, record.getRun()).writeDocument(record.getOrdersList());
      xml.flush();
    } catch (XMLStreamException e) {
      throw new IOException("Cannot write the file of run " + record.getRun().getId(), e);
    }
    writer.flush();
  }

  private void writeDocument(List<PayoutOrder> orders) throws XMLStreamException {
    SortedMap<String, List<PayoutOrder>> ordersByCurrency = new TreeMap<>();
    orders.stream()
        .sorted(Comparator.comparingInt(PayoutOrder::getMerchant))
        .forEach(order ->
            ordersByCurrency
                .computeIfAbsent(order.getCurrency(), _ -> new ArrayList<>())
                .add(order));
    Instant createdAt = Instant.ofEpochMilli(run.getCreatedAtMs()).truncatedTo(ChronoUnit.SECONDS);
    String messageId = "RUN-" + run.getId() + "-" + MESSAGE_TIME.format(createdAt);
    xml.writeStartDocument("UTF-8", "1.0");
    xml.writeStartElement("Document");
    xml.writeDefaultNamespace(NAMESPACE);
    xml.writeStartElement("CstmrCdtTrfInitn");
    xml.writeStartElement("GrpHdr");
    writeText("MsgId", messageId);
    writeText("CreDtTm", createdAt.toString());
    writeTotals(orders);
    writeName("InitgPty", getDebtorAccount(ordersByCurrency.firstKey()));
    endLine();
    for (Map.Entry<String, List<PayoutOrder>> block : ordersByCurrency.entrySet()) {
      writePaymentBlock(messageId, block.getKey(), block.getValue());
    }
    xml.writeEndDocument();
    xml.writeCharacters("\n");
  }

  private void writePaymentBlock(String messageId, String currency, List<PayoutOrder> orders)
      throws XMLStreamException {
    BankAccount debtor = getDebtorAccount(currency);
    xml.writeStartElement("PmtInf");
    writeText("PmtInfId", messageId + "-" + currency.toUpperCase(Locale.ROOT));
    writeText("PmtMtd", "TRF");
    writeTotals(orders);
    boolean isSepa =
        currency.equals("eur")
            && !debtor.getIban().isEmpty()
            && orders.stream().noneMatch(order -> order.getDestination().getIban().isEmpty());
    if (isSepa) {
      writeText("PmtTpInf/SvcLvl/Cd", "SEPA");
    }
    Instant executionAt = Instant.ofEpochMilli(run.getExecutionAtMs());
    writeText("ReqdExctnDt/Dt", LocalDate.ofInstant(executionAt, ZoneOffset.UTC).toString());
    writeName("Dbtr", debtor);
    writeAccount("DbtrAcct", debtor);
    if (!tryWriteAgent("DbtrAgt", debtor)) {
      writeText("DbtrAgt/FinInstnId/Othr/Id", "NOTPROVIDED");
    }
    writeText("ChrgBr", isSepa ? "SLEV" : "SHAR");
    xml.writeCharacters("\n");
    for (PayoutOrder order : orders) {
      writeTransfer(order);
    }
    endLine();
  }

  private void writeTransfer(PayoutOrder order) throws XMLStreamException {
    String id = PayoutKeys.formatEndToEndId(PayoutKeys.createKey(run.getId(), order));
    xml.writeStartElement("CdtTrfTxInf");
    writeText("PmtId/EndToEndId", id);
    xml.writeStartElement("Amt");
    xml.writeStartElement("InstdAmt");
    xml.writeAttribute("Ccy", order.getCurrency().toUpperCase(Locale.ROOT));
    xml.writeCharacters(getMajorUnits(order).toPlainString());
    xml.writeEndElement();
    xml.writeEndElement();
    tryWriteAgent("CdtrAgt", order.getDestination());
    writeName("Cdtr", order.getDestination());
    writeAccount("CdtrAcct", order.getDestination());
    writeText("RmtInf/Ustrd", "Payout " + id);
    endLine();
  }

  private void writeTotals(List<PayoutOrder> orders) throws XMLStreamException {
    writeText("NbOfTxs", Integer.toString(orders.size()));
    writeText(
        "CtrlSum",
        orders.stream()
            .map(CreditTransferWriter::getMajorUnits)
            .reduce(BigDecimal.ZERO, BigDecimal::add)
            .toPlainString());
  }

  private void writeName(String element, BankAccount account) throws XMLStreamException {
    String name = INVALID_CHARACTERS.matcher(account.getHolderName()).replaceAll("?");
    int length = Math.min(MAX_NAME_LENGTH, name.codePointCount(0, name.length()));
    writeText(element + "/Nm", name.substring(0, name.offsetByCodePoints(0, length)));
  }

  private void writeAccount(String element, BankAccount account) throws XMLStreamException {
    if (account.getIban().isEmpty()) {
      writeText(element + "/Id/Othr/Id", account.getAccountNumber());
    } else {
      writeText(element + "/Id/IBAN", account.getIban());
    }
  }

  /** Returns false if only the IBAN identifies the bank. */
  private boolean tryWriteAgent(String element, BankAccount account) throws XMLStreamException {
    if (account.getBic().isEmpty() && account.getRoutingNumber().isEmpty()) {
      return false;
    }
    xml.writeStartElement(element);
    xml.writeStartElement("FinInstnId");
    if (!account.getBic().isEmpty()) {
      writeText("BICFI", account.getBic());
    }
    if (!account.getRoutingNumber().isEmpty()) {
      xml.writeStartElement("ClrSysMmbId");
      writeText("ClrSysId/Cd", "USABA");
      writeText("MmbId", account.getRoutingNumber());
      xml.writeEndElement();
    }
    xml.writeEndElement();
    xml.writeEndElement();
    return true;
  }

  /** Writes {@code text} inside the nested elements of {@code path}. */
  private void writeText(String path, String text) throws XMLStreamException {
    String[] names = path.split("/", -1);
    for (String name : names) {
      xml.writeStartElement(name);
    }
    xml.writeCharacters(text);
    for (int depth = 0; depth < names.length; depth++) {
      xml.writeEndElement();
    }
  }

  private void endLine() throws XMLStreamException {
    xml.writeEndElement();
    xml.writeCharacters("\n");
  }

  private BankAccount getDebtorAccount(String currency) {
    return Objects.requireNonNull(BankAccounts.findAccount(run.getDebtorAccountsList(), currency));
  }

  private static BigDecimal getMajorUnits(PayoutOrder order) {
    return BigDecimal.valueOf(order.getAmount(), Currencies.getIsoExponent(order.getCurrency()));
  }
}
