package dev.lantern.acquirer.link;

import dev.lantern.payments.acquirer.proto.AcquirerResult;
import java.util.ArrayList;
import java.util.List;

/** Records a link's events as {@code ready} or {@code CALL_ID:STATUS}. */
public final class RecordingListener implements AcquirerLink.Listener {
  private final List<String> events = new ArrayList<>();
  private boolean mayCompleteCalls = true;

  public void forbidCompletion() {
    mayCompleteCalls = false;
  }

  public List<String> getEvents() {
    return events;
  }

  @Override
  public void handleReady() {
    events.add("ready");
  }

  @Override
  public void handleSignOff() {
    events.add("signed off");
  }

  @Override
  public void handleEchoResponse(long echoId) {}

  @Override
  public void handleResponse(long callId, long reference, AcquirerResult.Builder result) {
    events.add(callId + ":" + result.getStatus());
  }

  @Override
  public void handleCopyRefusal(long callId, long reference, AcquirerResult.Builder result) {
    events.add(callId + ":copy " + result.getStatus());
  }

  @Override
  public void handleUnprocessedCall(long callId) {
    events.add(callId + ":unprocessed");
  }

  @Override
  public boolean mayCompleteCall(long callId) {
    return mayCompleteCalls;
  }
}
