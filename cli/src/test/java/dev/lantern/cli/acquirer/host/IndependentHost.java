package dev.lantern.cli.acquirer.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.solab.iso8583.IsoMessage;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.text.ParseException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import org.jspecify.annotations.Nullable;

/**
 * The host of examples/dialects/terminal-bcd.yaml. This package uses j8583 and the JDK, and no code
 * of Lantern. The host demands a client certificate, a sign-on and a MAC, and gives each connection
 * its own MAC key.
 */
public final class IndependentHost implements AutoCloseable {
  public static final String KEY_ENCRYPTION_KEY = "0123456789ABCDEFFEDCBA9876543210";

  /** The amounts with which a test provokes a fault. */
  public static final long DUPLICATED_AMOUNT = 701;

  public static final long UNANSWERED_AMOUNT = 702;
  public static final long REJECTED_AMOUNT = 703;
  public static final long FORGED_AMOUNT = 704;

  private static final long AUTHORIZATION_LATENCY_MS = 200;
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  private final SSLServerSocket listener;
  private final HostMessages messages = new HostMessages();
  private final HostLedger ledger;
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private final AtomicInteger keyChangeCount = new AtomicInteger();
  private volatile boolean acceptsSignOn = true;

  public IndependentHost(SSLContext tlsContext, Set<String> merchantIds) throws IOException {
    ledger = new HostLedger(merchantIds);
    listener =
        (SSLServerSocket)
            tlsContext
                .getServerSocketFactory()
                .createServerSocket(0, 100, InetAddress.getLoopbackAddress());
    listener.setNeedClientAuth(true);
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  public int getPort() {
    return listener.getLocalPort();
  }

  public HostLedger getLedger() {
    return ledger;
  }

  /** Returns the messages that broke the protocol. */
  public List<String> getViolations() {
    return violations;
  }

  /** Returns the key changes that a client has accepted. */
  public int getKeyChangeCount() {
    return keyChangeCount.get();
  }

  public void changeKeys() {
    connections.forEach(Connection::sendKeyChange);
  }

  /** Signs every connection off, and refuses sign-ons, until {@link #openService}. */
  public void closeService() {
    acceptsSignOn = false;
    connections.forEach(connection -> connection.sendNetworkRequest("002", Map.of()));
  }

  public void openService() {
    acceptsSignOn = true;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Connection connection : connections) {
      connection.socket.close();
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Connection connection = new Connection(listener.accept());
        Thread.ofPlatform().daemon().start(connection::readMessages);
      }
    } catch (IOException closed) {
      // The test has ended.
    }
  }

  private final class Connection {
    private final Socket socket;
    private byte[] key = new byte[0];
    private byte @Nullable [] offeredKey;
    private boolean isSignedOn;

    Connection(Socket socket) {
      this.socket = socket;
    }

    void readMessages() {
      try (socket) {
        socket.setTcpNoDelay(true);
        DataInputStream input = new DataInputStream(socket.getInputStream());
        while (true) {
          byte[] frame = new byte[input.readUnsignedShort()];
          input.readFully(frame);
          handleFrame(frame);
        }
      } catch (IOException closed) {
        connections.remove(this);
      } catch (GeneralSecurityException | ParseException | RuntimeException e) {
        violations.add(e.toString());
      }
    }

    synchronized void sendKeyChange() {
      byte[] newKey = createKey();
      offeredKey = newKey;
      sendNetworkRequest("161", Map.of(48, wrapKey(newKey)));
    }

    synchronized void sendNetworkRequest(String function, Map<Integer, String> extraFields) {
      Map<Integer, String> request =
          new HashMap<>(Map.of(7, "0101000000", 11, "000777", 70, function));
      request.putAll(extraFields);
      writeFrame(messages.encodeMessage(0x800, request, false));
    }

    private synchronized void handleFrame(byte[] frame)
        throws IOException, ParseException, GeneralSecurityException {
      IsoMessage message = messages.parseMessage(frame);
      Map<Integer, String> request = new HashMap<>();
      for (int number = 2; number <= 128; number++) {
        if (message.hasField(number)) {
          request.put(number, HostMessages.getText(message, number));
        }
      }
      if (!HEX.formatHex(frame, 0, HostMessages.TPDU_LENGTH).equals("6000170000")
          || !request.containsKey(7)
          || !request.containsKey(11)) {
        violations.add("A message lacks the TPDU, field 7 or field 11: " + request.keySet());
      } else if (message.getType() == 0x810) {
        handleNetworkResponse(request);
      } else if (message.getType() == 0x800) {
        answerNetworkRequest(request);
      } else if (!isSignedOn
          || !Arrays.equals(computeMac(frame), 0, 8, frame, frame.length - 8, frame.length)) {
        violations.add("A call has a wrong MAC, or follows a sign-off: " + request.get(37));
      } else {
        answerCall(message.getType(), request);
      }
    }

    private void handleNetworkResponse(Map<Integer, String> response) {
      if (!"000777".equals(response.get(11)) || !"00".equals(response.get(39))) {
        violations.add("A network request was refused: " + response);
      } else if ("161".equals(response.get(70)) && offeredKey != null) {
        key = offeredKey;
        keyChangeCount.incrementAndGet();
      } else if ("002".equals(response.get(70))) {
        isSignedOn = false;
      }
    }

    private void answerNetworkRequest(Map<Integer, String> request) {
      Map<Integer, String> response = new HashMap<>(request);
      boolean isSignOn = "001".equals(request.get(70));
      response.put(39, isSignOn && !acceptsSignOn ? "91" : "00");
      if (isSignOn && acceptsSignOn) {
        isSignedOn = true;
        key = createKey();
        response.put(48, wrapKey(key));
        connections.add(this);
      }
      writeFrame(messages.encodeMessage(0x810, response, false));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failure to write closes the connection.
    private void answerCall(int type, Map<Integer, String> request) {
      boolean isPayment = request.containsKey(2);
      long amount = isPayment ? Long.parseLong(request.getOrDefault(4, "0")) : 0;
      for (int copy = 0; copy < (amount == DUPLICATED_AMOUNT ? 2 : 1); copy++) {
        Map<Integer, String> response =
            new HashMap<>(
                amount == REJECTED_AMOUNT
                    ? Map.of(39, "30")
                    : ledger.processRequest(type, request));
        List.of(3, 7, 11, 37, 41, 42)
            .forEach(number -> response.put(number, request.getOrDefault(number, "")));
        response.values().removeIf(String::isEmpty);
        if (amount != UNANSWERED_AMOUNT) {
          CompletableFuture.runAsync(
              () -> sendResponse((type & ~1) + 0x10, response, amount == FORGED_AMOUNT),
              CompletableFuture.delayedExecutor(
                  isPayment ? AUTHORIZATION_LATENCY_MS : 0, MILLISECONDS));
        }
      }
    }

    private synchronized void sendResponse(
        int type, Map<Integer, String> response, boolean hasWrongMac) {
      byte[] frame = messages.encodeMessage(type, response, true);
      try {
        System.arraycopy(computeMac(frame), 0, frame, frame.length - 8, 8);
      } catch (GeneralSecurityException e) {
        violations.add(e.toString());
      }
      frame[frame.length - 1] ^= (byte) (hasWrongMac ? 1 : 0);
      writeFrame(frame);
    }

    private byte[] computeMac(byte[] frame) throws GeneralSecurityException {
      return RetailMac.computeMac(
          key, Arrays.copyOfRange(frame, HostMessages.TPDU_LENGTH, frame.length - 8));
    }

    private void writeFrame(byte[] frame) {
      try {
        socket
            .getOutputStream()
            .write(
                ByteBuffer.allocate(2 + frame.length)
                    .putShort((short) frame.length)
                    .put(frame)
                    .array());
      } catch (IOException closed) {
        connections.remove(this);
      }
    }

    private static byte[] createKey() {
      byte[] newKey = new byte[16];
      new SecureRandom().nextBytes(newKey);
      return newKey;
    }

    /** Returns the key under the key encryption key, and then its check value. */
    private static String wrapKey(byte[] newKey) {
      try {
        return HEX.formatHex(RetailMac.encryptBlocks(HEX.parseHex(KEY_ENCRYPTION_KEY), newKey))
            + HEX.formatHex(RetailMac.encryptBlocks(newKey, new byte[8]), 0, 3);
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
    }
  }
}
