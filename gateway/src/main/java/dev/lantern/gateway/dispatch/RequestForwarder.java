package dev.lantern.gateway.dispatch;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import dev.lantern.common.collections.SequenceMap;
import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.admission.RequestBudget;
import dev.lantern.gateway.card.CardCipher;
import dev.lantern.gateway.proto.ForwardRequest;
import dev.lantern.gateway.proto.ForwardResponse;
import dev.lantern.gateway.proto.ForwardedContent;
import dev.lantern.gateway.proto.ForwardingProbe;
import dev.lantern.gateway.proto.ForwardingProbeResponse;
import dev.lantern.gateway.request.ForwardingCodec;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.gateway.request.RefusalReason;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Passes requests to the gateways of the other site, and receives theirs (E4). The serving gateway
 * authenticates a forwarded request as it would any other. A duplicate is an ordinary retry.
 */
public final class RequestForwarder {
  private static final long PROBE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Covers the longest hold at the other site, and the payment after it. */
  private static final long FORWARD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** After more probe periods than this without a response, a gateway gets no new requests. */
  private static final int SUSPECT_PERIOD_COUNT = 2;

  /** After more than this, its open requests are refused. A pause of this loop counts as one. */
  private static final int FAILED_PERIOD_COUNT = 4;

  private final Rpc rpc;
  private final Topology topology;
  private final Address localAddress;
  private final CardCipher cipher;
  private final Map<Address, Destination> destinations = new LinkedHashMap<>();
  private final List<Destination> willingDestinations = new ArrayList<>();
  private int nextDestinationIndex;
  private final RequestBudget budget;

  public RequestForwarder(
      Scheduler scheduler,
      Rpc rpc,
      Topology topology,
      Address localAddress,
      CardCipher cipher,
      int maxRequestCount) {
    this.budget = new RequestBudget(maxRequestCount);
    this.rpc = rpc;
    this.topology = topology;
    this.localAddress = localAddress;
    this.cipher = cipher;
    scheduler.schedulePeriodically(PROBE_PERIOD_NANOS, this::probeGateways);
  }

  /** Gives the other site's requests to {@code receiver}, and attracts them while it is willing. */
  void receiveRequests(
      BooleanSupplier isWilling, BiConsumer<MerchantRequest, Consumer<MerchantResponse>> receiver) {
    rpc.registerHandler(
        ForwardingProbe.getDefaultInstance(),
        (probe, responder) -> {
          boolean isUnwilling = !isWilling.getAsBoolean();
          if (!isUnwilling || probe.getAcceptsRefusal()) {
            responder.accept(
                ForwardingProbeResponse.newBuilder().setIsUnwilling(isUnwilling).build());
          }
        });
    rpc.registerHandler(
        ForwardRequest.getDefaultInstance(),
        (request, responder) -> receiveRequest(request, responder, receiver));
  }

  /** Sends {@code request} once, or returns false if no gateway of the other site can take it. */
  boolean forwardRequest(MerchantRequest request, Consumer<MerchantResponse> responder) {
    int sizeBytes = request.getSizeBytes();
    if (willingDestinations.isEmpty() || !budget.tryAcquire(sizeBytes)) {
      return false;
    }

    nextDestinationIndex = (nextDestinationIndex + 1) % willingDestinations.size();
    willingDestinations
        .get(nextDestinationIndex)
        .sendRequest(
            request,
            response -> {
              budget.release(sizeBytes);
              responder.accept(response);
            });
    return true;
  }

  private void probeGateways() {
    Topology.Node localNode = topology.getNode(localAddress.node());
    for (Topology.Node peer :
        topology.getNodes(Role.GATEWAY, localNode.location().getOtherSite())) {
      Address address = new Address(peer.name(), 1 + localAddress.loopIndex() % peer.workerCount());
      destinations.computeIfAbsent(address, Destination::new).sendProbe();
    }
    destinations.values().forEach(Destination::enforceSilenceTimeout);
  }

  private void receiveRequest(
      ForwardRequest message,
      Consumer<Message> responder,
      BiConsumer<MerchantRequest, Consumer<MerchantResponse>> receiver) {
    ForwardedContent content;
    try {
      content = ForwardedContent.parseFrom(cipher.decryptBytes(message.getEncryptedContent()));
    } catch (GeneralSecurityException | InvalidProtocolBufferException e) {
      // A new card key has not reached this gateway yet.
      responder.accept(
          ForwardingCodec.encodeResponse(RefusalReason.GATEWAY_FAILURE.createResponse()));
      return;
    }
    receiver.accept(
        ForwardingCodec.decodeRequest(content),
        response -> responder.accept(ForwardingCodec.encodeResponse(response)));
  }

  private ForwardRequest encryptRequest(MerchantRequest request) {
    byte[] content = ForwardingCodec.encodeRequest(request).build().toByteArray();
    return ForwardRequest.newBuilder().setEncryptedContent(cipher.encryptBytes(content)).build();
  }

  /** A gateway loop of the other site, and the requests that wait for its response. */
  private final class Destination {
    private final Address address;
    private final SequenceMap<Consumer<MerchantResponse>> finishers = new SequenceMap<>();
    private long requestCount;
    private long silentPeriodCount;

    private Destination(Address address) {
      this.address = address;
    }

    private void sendRequest(MerchantRequest request, Consumer<MerchantResponse> responder) {
      long number = requestCount++;
      Consumer<MerchantResponse> finisher =
          response -> {
            if (finishers.remove(number) != null) {
              responder.accept(response);
            }
          };
      finishers.add(number, finisher);
      rpc.call(
          address,
          encryptRequest(request),
          ForwardResponse.getDefaultInstance(),
          FORWARD_TIMEOUT_NANOS,
          response -> finisher.accept(ForwardingCodec.decodeResponse(response)),
          () -> finisher.accept(RefusalReason.GATEWAY_FAILURE.createResponse()));
    }

    private void sendProbe() {
      rpc.call(
          address,
          ForwardingProbe.newBuilder().setAcceptsRefusal(true).build(),
          ForwardingProbeResponse.getDefaultInstance(),
          PROBE_TIMEOUT_NANOS,
          this::handleProbeResponse,
          () -> {});
    }

    private void handleProbeResponse(ForwardingProbeResponse response) {
      silentPeriodCount = 0;
      if (response.getIsUnwilling()) {
        willingDestinations.remove(this);
      } else if (!willingDestinations.contains(this)) {
        willingDestinations.add(this);
      }
    }

    /** The merchant's retry reaches whichever site serves by then. */
    private void enforceSilenceTimeout() {
      silentPeriodCount++;
      if (silentPeriodCount > SUSPECT_PERIOD_COUNT) {
        willingDestinations.remove(this);
      }
      if (silentPeriodCount > FAILED_PERIOD_COUNT) {
        for (Consumer<MerchantResponse> finisher : List.copyOf(finishers.values())) {
          finisher.accept(RefusalReason.GATEWAY_FAILURE.createResponse());
        }
      }
    }
  }
}
