package dev.lantern.gateway.api;

import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.EventWriter;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.payments.operation.Event;
import dev.lantern.payments.operation.EventType;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import tools.jackson.core.JsonGenerator;

/** The endpoints of Events. */
final class EventEndpoints {
  private final OperationStore store;
  private final ApiFormat format;
  private final EventWriter writer;

  EventEndpoints(OperationStore store, ApiFormat format, EventWriter writer) {
    this.format = format;
    this.store = store;
    this.writer = writer;
  }

  void addRoutes(Router router) {
    router.addRoute("GET", "/v1/events", this::listEvents);
    router.addRoute("GET", "/v1/events/{id}", this::retrieveEvent);
  }

  private void listEvents(ApiCall call) {
    ListParameters parameters = new ListParameters(call, ObjectType.EVENT, Set.of("type", "types"));
    List<EventType> types =
        parseTypePatterns(call.getParameters()).stream()
            .flatMap(EventType::findTypes)
            .distinct()
            .toList();
    new EventListQuery(store, call, parameters, types, format.hasFormat4(), createWriter(call))
        .respondWithPage();
  }

  private void retrieveEvent(ApiCall call) {
    call.getParameters().requireKnownKeys(Set.of());
    BiConsumer<JsonGenerator, Event> eventWriter = createWriter(call);
    store.findEvent(
        call,
        ObjectId.fromPath(ObjectType.EVENT, call),
        event -> call.respondWithObject(json -> eventWriter.accept(json, event)));
  }

  private static List<String> parseTypePatterns(Parameters parameters) {
    String type = parameters.findText("type");
    List<String> types = parameters.getTextList("types");
    if (type != null && !types.isEmpty()) {
      throw parameters.createError("types", "it cannot be combined with type");
    }
    return types.isEmpty() ? List.of(Objects.requireNonNullElse(type, "*")) : types;
  }

  private BiConsumer<JsonGenerator, Event> createWriter(ApiCall call) {
    String apiVersion = call.getApiVersion();
    return (json, event) -> writer.writeEvent(json, event, apiVersion);
  }
}
