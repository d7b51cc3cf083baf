package dev.lantern.acquirer;

import dev.lantern.acquirer.http.HttpLink;
import dev.lantern.acquirer.http.RequestLimit;
import dev.lantern.acquirer.iso.IsoLink;
import dev.lantern.acquirer.iso.dialect.Dialect;
import dev.lantern.acquirer.iso.dialect.DialectFile;
import dev.lantern.acquirer.iso.dialect.MacSettings;
import dev.lantern.acquirer.iso.dialect.MessageKind;
import dev.lantern.acquirer.iso.dialect.Variable;
import dev.lantern.acquirer.iso.wire.MacKeys;
import dev.lantern.acquirer.link.AcquirerLink;
import dev.lantern.acquirer.link.CallContext;
import dev.lantern.common.OperationException;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.AcquirerProfile.CaptureKind;
import dev.lantern.common.config.AcquirerProfile.Credentials;
import dev.lantern.common.config.AcquirerProfile.Protocol;
import dev.lantern.common.config.AcquirerProfile.ReportKind;
import dev.lantern.common.config.AcquirerProfile.ReversalKey;
import dev.lantern.common.security.TlsContexts;
import dev.lantern.common.security.TlsIdentity;
import dev.lantern.payments.acquirer.PaymentTraits;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the files of one acquirer's {@code connection} hold: its dialect and the credentials. */
public final class HostSettings {
  private final AcquirerProfile profile;
  private final SslContext tlsContext;

  /** Null for the JSON protocol. */
  private final @Nullable Dialect dialect;

  private final Map<String, String> headers;
  private final byte @Nullable [] macKey;
  private final byte @Nullable [] keyEncryptionKey;

  private HostSettings(AcquirerProfile profile) {
    this.profile = profile;
    AcquirerProfile.Connection connection = profile.connection();
    Credentials credentials =
        Objects.requireNonNullElse(connection.credentials(), Credentials.NONE);
    tlsContext = createTlsContext(connection, credentials);
    headers =
        credentials.headers() instanceof Path file ? CredentialFiles.readHeaders(file) : Map.of();
    macKey = credentials.macKey() instanceof Path file ? CredentialFiles.readKey(file) : null;
    keyEncryptionKey =
        credentials.keyEncryptionKey() instanceof Path file ? CredentialFiles.readKey(file) : null;
    dialect =
        switch (connection.protocol()) {
          case HTTP_JSON -> null;
          case ISO_8583 ->
              connection.dialect() instanceof Path file
                  ? DialectFile.readDialect(file)
                  : DialectFile.SIMULATOR;
        };
    if (dialect != null) {
      if (profile.settlement().capturesSalesSeparately()
          && !dialect.messages().containsKey(MessageKind.AUTHORIZATION)) {
        throw new IllegalArgumentException(
            "the dialect has no authorization message: add it, or set settlement.sale_kind to single-message");
      }
      getRequiredMessages(dialect).forEach(dialect::getMessage);
      createMacKeys(dialect);
    }
  }

  /** Reads and checks the files, or throws an {@link OperationException} that names the cause. */
  public static HostSettings readFiles(AcquirerProfile profile) {
    try {
      return new HostSettings(profile);
    } catch (IllegalArgumentException | OperationException e) {
      throw new OperationException("Acquirer " + profile.name() + ": " + e.getMessage(), e);
    }
  }

  AcquirerProfile getProfile() {
    return profile;
  }

  SslContext getTlsContext() {
    return tlsContext;
  }

  /**
   * Throws {@link IllegalArgumentException} if, after the change of a merchant's profile from
   * {@code old} to {@code changed}, a call of that merchant to this host could not be sent.
   */
  public void checkProfileChange(CardAcceptor old, CardAcceptor changed) {
    if (dialect == null) {
      return;
    }
    String prefix = "acquirer " + profile.name();
    // Earlier payments keep their ids, but have the current category.
    if (dialect.requiredMerchantValues().contains(Variable.MERCHANT_CATEGORY)
        && !old.getCategory().isEmpty()
        && changed.getCategory().isEmpty()) {
      throw new IllegalArgumentException(
          prefix + " requires a category, so it can be replaced but not removed");
    }
    try {
      dialect.checkMerchant(profile.name(), changed);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(prefix + ": " + e.getMessage(), e);
    }
  }

  /** Returns whether the host has the message of {@code payment}, and knows its merchant. */
  boolean supportsPayment(PaymentTraits payment, CallContext context) {
    if (dialect == null) {
      return true;
    }
    MessageKind kind =
        switch (payment.kind()) {
          case SALE -> MessageKind.SALE;
          case AUTHORIZATION -> MessageKind.AUTHORIZATION;
          case VERIFICATION -> MessageKind.VERIFICATION;
        };
    return dialect.messages().containsKey(kind)
        && (dialect.requiredMerchantValues().isEmpty()
            || dialect.acceptsMerchant(context.getMerchant(payment.merchant(), 0)));
  }

  boolean supportsCapture() {
    return dialect == null || dialect.messages().containsKey(MessageKind.AUTHORIZATION);
  }

  /** Returns false if {@code call} needs an optional message that the dialect lacks. */
  boolean supportsCall(AcquirerCall call) {
    boolean isOptional = call.getReverse().getRemainingAmount() > 0 || call.hasListDisputes();
    return !isOptional
        || dialect == null
        || dialect.messages().containsKey(MessageKind.ofCall(call));
  }

  AcquirerLink createLink(
      Channel channel,
      AcquirerLink.Listener listener,
      RequestLimit requestLimit,
      CallContext context) {
    return dialect == null
        ? new HttpLink(profile.connection().serverName(), listener, requestLimit, context, headers)
        : new IsoLink(channel, listener, dialect, context, createMacKeys(dialect));
  }

  private @Nullable MacKeys createMacKeys(Dialect hostDialect) {
    if (hostDialect.mac() instanceof MacSettings mac) {
      return mac.createKeys(macKey, keyEncryptionKey);
    }
    if (macKey != null || keyEncryptionKey != null) {
      throw new IllegalArgumentException("credentials has a key, but the dialect has no mac");
    }
    return null;
  }

  /** Without these, a payment could be neither resolved, refunded nor settled. */
  private Set<MessageKind> getRequiredMessages(Dialect hostDialect) {
    Set<MessageKind> kinds =
        EnumSet.of(
            MessageKind.REFUND,
            MessageKind.INQUIRY,
            MessageKind.REVERSAL_BY_ID,
            MessageKind.CLOSE_BATCH,
            MessageKind.INQUIRE_BATCH,
            MessageKind.LIST_SETTLED);
    if (hostDialect.messages().containsKey(MessageKind.AUTHORIZATION)) {
      kinds.add(MessageKind.CAPTURE);
    }
    if (profile.recovery().reversalKey() != ReversalKey.TRANSACTION_ID) {
      kinds.add(MessageKind.REVERSAL);
    }
    if (profile.settlement().reportKind() != ReportKind.NONE) {
      kinds.add(MessageKind.LIST_TRANSACTIONS);
    }
    if (profile.settlement().captureKind() == CaptureKind.TERMINAL) {
      kinds.add(MessageKind.UPLOAD_BATCH_PART);
    }
    return kinds;
  }

  private static SslContext createTlsContext(
      AcquirerProfile.Connection connection, Credentials credentials) {
    String[] protocols =
        connection.protocol() == Protocol.HTTP_JSON
            ? new String[] {ApplicationProtocolNames.HTTP_2}
            : new String[0];
    return credentials.clientCertificate() instanceof Path certificate
            && credentials.clientKey() instanceof Path key
        ? TlsContexts.createAuthenticatedClientContext(
            connection.caCertificate(), new TlsIdentity(certificate, key), protocols)
        : TlsContexts.createClientContext(connection.caCertificate(), protocols);
  }
}
