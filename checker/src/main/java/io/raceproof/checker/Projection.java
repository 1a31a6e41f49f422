package io.raceproof.checker;

import io.raceproof.payload.DisplayText;
import io.raceproof.payload.Document;
import io.raceproof.payload.Documents;
import io.raceproof.payload.HttpBodies;
import io.raceproof.payload.IdempotencyKeys;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Extracts from a run the keys, calls or answers that one difference may name. */
record Projection(Certificate.Difference difference, Declarations declarations) {
  /**
   * A key, call or answer.
   *
   * @param writer the actor that last wrote a key, or {@link RunStep#SHARED_ACTOR}
   */
  record Item(String name, Document content, int writer) {
    Item(String name, Document content) {
      this(name, content, RunStep.SHARED_ACTOR);
    }
  }

  /** Lists the items whose names equal the difference's, apart from words that may be generated. */
  List<Item> listItems(Run run) {
    return switch (difference.kind()) {
      case KEY -> listKeys(run);
      case TTL ->
          streamEntries(run)
              .map(
                  entry ->
                      new Item(
                          entry.key().key(), new Document.Text(Long.toString(entry.ttlMillis()))))
              .toList();
      case EFFECT -> listCalls(run);
      case RESPONSE -> listAnswers(run);
    };
  }

  private boolean matchesName(String name) {
    return NoiseMask.generalizeName(name).equals(NoiseMask.generalizeName(difference.name()));
  }

  private Stream<StoreState.Entry> streamEntries(Run run) {
    return run.finalState().entries().stream().filter(entry -> matchesName(entry.key().key()));
  }

  private List<Item> listKeys(Run run) {
    return streamEntries(run)
        .flatMap(
            entry ->
                selectField(parseValue(entry.value()), difference.field())
                    .map(
                        content ->
                            new Item(entry.key().key(), content, findLastWriter(run, entry))))
        .toList();
  }

  private static int findLastWriter(Run run, StoreState.Entry entry) {
    return run.steps().stream()
        .filter(step -> Steps.hasAccess(step.event(), AccessType.WRITE::equals, entry.key()))
        .map(RunStep::actorIndex)
        .reduce(RunStep.SHARED_ACTOR, (earlier, later) -> later);
  }

  private static Document parseValue(StoredValue value) {
    List<Document> children =
        value.elements().stream().map(element -> Documents.parseDocument(element.value())).toList();
    return switch (value.shape()) {
      case SCALAR -> children.get(0);
      case SEQUENCE -> new Document.Elements(children);
      case FIELDS, MEMBERS -> {
        Map<String, Document> fields = new HashMap<>();
        for (int index = 0; index < children.size(); index++) {
          fields.put(
              DisplayText.escapeBytes(value.elements().get(index).name()), children.get(index));
        }
        yield new Document.Fields(fields);
      }
    };
  }

  static Stream<Document> selectField(Document document, String path) {
    if (path.isEmpty()) {
      return Stream.of(document);
    }
    return listChildren(document).entrySet().stream()
        .filter(field -> (path + ".").startsWith(field.getKey() + "."))
        .flatMap(
            field ->
                selectField(
                    field.getValue(),
                    path.substring(Math.min(path.length(), field.getKey().length() + 1))));
  }

  /** A path selects an element of an array by its index. */
  private static Map<String, Document> listChildren(Document document) {
    if (document instanceof Document.Elements array) {
      return IntStream.range(0, array.elements().size())
          .boxed()
          .collect(Collectors.toMap(Object::toString, array.elements()::get));
    }
    return document instanceof Document.Fields parent ? parent.fields() : Map.of();
  }

  /** Calls with one idempotency key and one status count once. */
  private List<Item> listCalls(Run run) {
    List<Item> items = new ArrayList<>();
    Set<List<Object>> seenKeys = new HashSet<>();
    for (Event call :
        run.steps().stream().filter(Steps::isOutsideCall).map(RunStep::event).toList()) {
      RecordedRequest request = Steps.decodeRequest(call);
      String name = Steps.describeCall(call);
      Document query = Steps.parseQuery(request);
      Document body = Documents.parseDocument(HttpBodies.decodeBody(request));
      Document status =
          new Document.Text(
              findResponse(call).map(reply -> Integer.toString(reply.status())).orElse(""));
      Dependency.IdempotencyKey declared =
          Steps.findDependency(call, declarations)
              .map(Dependency::idempotencyKey)
              .orElse(Dependency.IdempotencyKey.DEFAULT);
      boolean repeated =
          IdempotencyKeys.findKey(call.operation().target(), request, declared)
              .filter(key -> !seenKeys.add(List.of(key, status)))
              .isPresent();
      if (matchesName(name) && !repeated) {
        items.add(
            new Item(
                name, new Document.Fields(Map.of("query", query, "body", body, "status", status))));
      }
    }
    return items;
  }

  /** Work that no client awaits answers by the sites at which it writes or calls. */
  private List<Item> listAnswers(Run run) {
    List<Item> items = new ArrayList<>();
    Set<Site> actingSites = new HashSet<>();
    for (RunStep step : run.steps()) {
      Event event = step.event();
      if (!Integer.toString(step.actorIndex()).equals(difference.name())) {
        continue;
      }
      if (event.kind() == EventKind.ENTRY && event.operation().protocol() == Protocol.HTTP) {
        findResponse(event)
            .map(
                response ->
                    Map.of(
                        "status",
                        new Document.Text(Integer.toString(response.status())),
                        event.site().endpoint(),
                        Documents.parseDocument(HttpBodies.decodeBody(response))))
            .ifPresent(
                fields -> items.add(new Item(difference.name(), new Document.Fields(fields))));
      } else if (event.task().detached()
          && (event.kind() == EventKind.CALL || Steps.hasAccess(event, AccessType::isWrite))
          && actingSites.add(event.site())) {
        items.add(
            new Item(difference.name(), new Document.Text(Long.toHexString(event.site().id()))));
      }
    }
    return items;
  }

  private static Optional<RecordedResponse> findResponse(Event event) {
    return Optional.of(event.operation().response())
        .filter(bytes -> !bytes.isEmpty())
        .map(RecordedResponse::decode);
  }
}
