package dev.lantern.common.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.lantern.common.runtime.Address;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes one connection's frames to their loops, in order and with one task for each read. */
final class FrameRelay {
  private static final Logger LOG = LoggerFactory.getLogger(FrameRelay.class);

  @SuppressWarnings("ArrayRecordComponent") // Frames are never compared.
  private record Frame(Address source, int typeId, byte[] payload) {}

  private final PeerTransport transport;
  private final LoopNetwork reader;
  private final List<List<Frame>> framesByLoop = new ArrayList<>();

  FrameRelay(PeerTransport transport, LoopNetwork reader) {
    this.transport = transport;
    this.reader = reader;
    for (int index = 0; index < transport.getLoopCount(); index++) {
      framesByLoop.add(new ArrayList<>());
    }
  }

  void receiveFrame(Address source, int loopIndex, int typeId, byte[] payload)
      throws InvalidProtocolBufferException {
    if (loopIndex == reader.getLocalAddress().loopIndex()) {
      reader.receiveFrame(source, typeId, payload);
    } else if (loopIndex < framesByLoop.size()) {
      framesByLoop.get(loopIndex).add(new Frame(source, typeId, payload));
    } else {
      throw new CorruptedFrameException("This node has no loop " + loopIndex);
    }
  }

  /** Hands over the frames for other loops, or drops them if a loop is too far behind. */
  void flushFrames() {
    for (int index = 0; index < framesByLoop.size(); index++) {
      if (framesByLoop.get(index).isEmpty()) {
        continue;
      }
      List<Frame> frames = framesByLoop.set(index, new ArrayList<>());
      LoopNetwork receiver = transport.getLoopNetwork(index);
      long byteCount = frames.stream().mapToLong(frame -> frame.payload().length).sum();
      if (!receiver.executeRelayedTask(byteCount, () -> deliverFrames(receiver, frames))) {
        frames.forEach(_ -> transport.countDroppedMessage());
      }
    }
  }

  private static void deliverFrames(LoopNetwork receiver, List<Frame> frames) {
    for (Frame frame : frames) {
      try {
        receiver.receiveFrame(frame.source(), frame.typeId(), frame.payload());
      } catch (InvalidProtocolBufferException e) {
        LOG.warn("Dropped a malformed message: source={} cause={}", frame.source(), e.getMessage());
      }
    }
  }
}
