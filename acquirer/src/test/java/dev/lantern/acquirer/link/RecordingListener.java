package dev.lantern.acquirer.link;

import dev.lantern.payments.acquirer.proto.AcquirerResult;
import java.util.ArrayList;
import java.util.List;

/** Records a link's events as {@code ready} or {@code CALL_ID:STATUS}. */
public final class RecordingListener implements AcquirerLink.Listener {
  private final List<String> events = new ArrayList<>();

  public List<String> getEvents() {
    return events;
  }

  @Override
  public void handleReady() {
    events.add("ready");
  }

  @Override
  public void handleEchoResponse() {}

  @Override
  public void handleResponse(long callId, long reference, AcquirerResult.Builder result) {
    events.add(callId + ":" + result.getStatus());
  }
}
