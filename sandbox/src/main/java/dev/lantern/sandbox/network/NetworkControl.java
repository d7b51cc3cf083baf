package dev.lantern.sandbox.network;

import dev.lantern.common.Json;
import dev.lantern.common.OperationException;
import dev.lantern.common.config.Endpoint;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.List;
import java.util.function.Predicate;

/** The client of a {@link NetworkProcess}. Each method returns when its change is in force. */
public final class NetworkControl {
  static final String CUTS_PATH = "/cuts";

  private static final int TIMEOUT_MS = 10_000;

  /** The request body. The response lists the cuts in force. */
  record Change(List<Cut> added, List<Cut> removed) {}

  private final Endpoint endpoint;

  public NetworkControl(Endpoint endpoint) {
    this.endpoint = endpoint;
  }

  public List<Cut> listCuts() {
    return sendChange(new Change(List.of(), List.of()));
  }

  /** Adds {@code cut} in place of any cut of the same type, target and peer. */
  public void addCut(Cut cut) {
    List<Cut> replacedCuts =
        listCuts().stream()
            .filter(other -> other.type() == cut.type() && other.target().equals(cut.target()))
            .filter(other -> other.peer().equals(cut.peer()))
            .toList();
    sendChange(new Change(List.of(cut), replacedCuts));
  }

  public void removeCuts(Predicate<Cut> filter) {
    sendChange(new Change(List.of(), listCuts().stream().filter(filter).toList()));
  }

  private List<Cut> sendChange(Change change) {
    try {
      HttpURLConnection connection =
          (HttpURLConnection)
              URI.create("http://" + endpoint + CUTS_PATH).toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(TIMEOUT_MS);
      connection.setReadTimeout(TIMEOUT_MS);
      connection.setRequestProperty("Connection", "close");
      connection.setDoOutput(true);
      connection.getOutputStream().write(Json.MAPPER.writeValueAsBytes(change));
      return List.of(Json.MAPPER.readValue(connection.getInputStream(), Cut[].class));
    } catch (IOException e) {
      throw new OperationException(
          "The link proxy at " + endpoint + " does not answer; is the cluster up?", e);
    }
  }
}
