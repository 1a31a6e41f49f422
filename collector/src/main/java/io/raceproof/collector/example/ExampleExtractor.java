package io.raceproof.collector.example;

import io.raceproof.analysis.trace.RelayedRequests;
import io.raceproof.analysis.trace.StoreAliases;
import io.raceproof.protocol.cluster.ExampleSource;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.StartupCalls;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.witness.KeyTemplate;
import io.raceproof.protocol.witness.ReaderSite;
import io.raceproof.protocol.witness.WriterSites;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Finds the reading and writing sites in recorded traces. */
final class ExampleExtractor {
  private static final int MAX_TRACE_COUNT = 16;
  private static final int MAX_SEARCHED_BYTES = 8192;

  /** A later start ranks higher, because its registry may list more services. */
  private static final long STARTUP_RANK_MICROS = 10_000_000;

  private final Map<Long, Trace> traces = new HashMap<>();
  private final Map<Long, List<Event>> deliveriesByMessage = new HashMap<>();

  ExampleExtractor(Collection<Event> recordedEvents) {
    Collection<Event> events = StoreAliases.unifyStores(recordedEvents, /* keyHash= */ 0);
    events.stream()
        .collect(Collectors.groupingBy(event -> event.position().traceId()))
        .forEach((id, part) -> traces.put(id, RelayedRequests.orderTrace(new Trace(id, part))));
    for (Event event : events) {
      if (event.kind() == EventKind.ENTRY) {
        event
            .messages()
            .forEach(
                link ->
                    deliveriesByMessage
                        .computeIfAbsent(link.messageId(), id -> new ArrayList<>())
                        .add(event));
      }
    }
  }

  /**
   * Returns the trace {@code traceId}, if it is known, and those of the deliveries that it caused.
   */
  List<Trace> listCausedTraces(long traceId) {
    List<Long> ids = new ArrayList<>(traces.containsKey(traceId) ? List.of(traceId) : List.of());
    for (int index = 0; index < ids.size(); index++) {
      for (Event event : Objects.requireNonNull(traces.get(ids.get(index))).events()) {
        for (Event delivery : listDeliveries(event)) {
          if (ids.size() < MAX_TRACE_COUNT && !ids.contains(delivery.position().traceId())) {
            ids.add(delivery.position().traceId());
          }
        }
      }
    }
    return ids.stream().map(traces::get).toList();
  }

  static boolean isPublish(Event event) {
    return event.kind() != EventKind.ENTRY && !event.messages().isEmpty();
  }

  /**
   * Returns each consumer's delivery. Messages with equal content share an id, so time picks among
   * them.
   */
  List<Event> listDeliveries(Event publish) {
    if (!isPublish(publish)) {
      return List.of();
    }
    Map<Site, Event> nearest = new LinkedHashMap<>();
    publish.messages().stream()
        .flatMap(link -> deliveriesByMessage.getOrDefault(link.messageId(), List.of()).stream())
        .sorted(
            Comparator.comparingLong(
                delivery ->
                    Math.abs(delivery.position().startMicros() - publish.position().endMicros())))
        .forEach(delivery -> nearest.putIfAbsent(delivery.site(), delivery));
    return List.copyOf(nearest.values());
  }

  /**
   * Returns an example for each reading and each writing site of {@code trace}, and for each
   * consumer of its messages.
   */
  List<ExampleSource.Example> listExamples(Trace trace) {
    boolean job =
        trace
            .findRootEntry()
            .filter(root -> root.operation().protocol() == Protocol.JOB)
            .isPresent();
    int workRank = job ? 2 * (int) trace.events().stream().map(Event::site).distinct().count() : 0;
    List<Input> inputs =
        trace.events().stream()
            .filter(event -> event.kind() == EventKind.ENTRY)
            .map(Input::of)
            .toList();
    Map<ReaderSite, ExampleSource.Example> examples = new LinkedHashMap<>();
    for (Event event : trace.events()) {
      for (Access access : event.accesses()) {
        Resource resource = access.resource();
        if (resource.isLock() || StartupCalls.isStartupCall(event)) {
          continue;
        }
        KeyTemplate keys =
            event.operation().protocol().isDatabase()
                ? KeyTemplate.ofTable(resource.key())
                : job && resource.isPattern()
                    ? KeyTemplate.ofPattern(resource.key())
                    : inferTemplate(resource.key(), event.site().service(), inputs);
        if (job || access.type().isRead()) {
          examples.computeIfAbsent(
              new ReaderSite(
                  // A shared service's counter would otherwise have a site for each client
                  // endpoint.
                  !job && access.isUnitIncrement() ? hashMethods(event.site()) : hashSite(event),
                  resource.store(),
                  keys,
                  workRank + (showsValue(access.type(), access.before()) ? 1 : 0)),
              site -> createExample(site, event, resource));
        }
        if (!job && access.type().isWrite() && access.type() != AccessType.APPEND) {
          // A pattern with an id keeps its template, which covers those of all other ids.
          KeyTemplate writtenKeys =
              access.deletesByPattern()
                      && !keys.table()
                      && !keys.text().contains(KeyPattern.PLACEHOLDER)
                  ? KeyTemplate.ofPattern(resource.key())
                  : keys;
          examples.computeIfAbsent(
              WriterSites.createSite(
                  hashWriterSite(trace, event, access),
                  resource.store(),
                  writtenKeys,
                  countReadSites(trace, event, access)),
              site -> createExample(site, event, resource));
        }
        for (Event delivery : listDeliveries(event)) {
          examples.computeIfAbsent(
              new ReaderSite(hashSite(delivery), resource.store(), keys, 1),
              site -> createExample(site, delivery, resource));
        }
      }
    }
    return List.copyOf(examples.values());
  }

  /** Returns the example of one start-up call, which is stored as a trace of its own. */
  static ExampleSource.Example createStartupExample(Event call) {
    long id = call.accesses().get(0).resource().hashKey();
    KeyTemplate keys =
        new KeyTemplate(StartupCalls.getResource(call.origin().service()).key(), true);
    return new ExampleSource.Example(
        new ReaderSite(
            id,
            StartupCalls.STORE,
            keys,
            (int) (call.position().startMicros() / STARTUP_RANK_MICROS)),
        id,
        id,
        call.position().startMicros());
  }

  /** Whether an access is anything but a read that found no value. */
  static boolean showsValue(AccessType type, ValueSummary before) {
    return !type.isRead() || before.kind() != ValueSummary.Kind.ABSENT;
  }

  private static ExampleSource.Example createExample(
      ReaderSite site, Event event, Resource resource) {
    return new ExampleSource.Example(
        site, event.position().traceId(), resource.hashKey(), event.position().traceStartMicros());
  }

  /**
   * A word of the key is an id if the request supplied it. Paths also hold fixed words, so they
   * count only for a key without another id.
   */
  private static KeyTemplate inferTemplate(String key, String service, List<Input> inputs) {
    List<Input> own = inputs.stream().filter(input -> input.service.equals(service)).toList();
    Predicate<String> isValue =
        word ->
            own.stream()
                .anyMatch(
                    input ->
                        input.values.contains(word)
                            || (input.pathWords.contains(word) && !input.endpoint.contains(word)));
    KeyTemplate template = KeyTemplate.ofKey(key, isValue);
    return template.text().contains(KeyPattern.PLACEHOLDER)
        ? template
        : KeyTemplate.ofKey(
            key, word -> own.stream().anyMatch(input -> input.pathWords.contains(word)));
  }

  /** A site's callers count only by whether a message starts them, and whether they subtract. */
  private static long hashWriterSite(Trace trace, Event event, Access write) {
    boolean delivery = trace.findRootEntry().filter(root -> !root.messages().isEmpty()).isPresent();
    boolean subtracts =
        write.type() == AccessType.INCREMENT && write.after().number() < write.before().number();
    return Hashing.combineHashes(
        hashMethods(event.site()), (delivery ? 2 : 0) + (subtracts ? 1 : 0));
  }

  /** Counts the sites of the handler of a plain {@code write} that have found a value before it. */
  private static int countReadSites(Trace trace, Event event, Access write) {
    if (write.type() != AccessType.WRITE) {
      return 0;
    }
    return (int)
        trace.events().stream()
            .filter(read -> read.position().startMicros() <= event.position().startMicros())
            .filter(
                read ->
                    read.site().service().equals(event.site().service())
                        && read.site().endpoint().equals(event.site().endpoint()))
            .filter(
                read ->
                    read.accesses().stream()
                        .anyMatch(
                            access ->
                                access.type() == AccessType.READ
                                    && showsValue(access.type(), access.before())))
            .map(Event::site)
            .distinct()
            .count();
  }

  private static long hashSite(Event event) {
    return Hashing.combineHashes(event.task().rootEndpointId(), hashMethods(event.site()));
  }

  private static long hashMethods(Site site) {
    return Hashing.hashText(
        site.service()
            + " "
            + site.endpoint()
            + site.frames().stream()
                .map(frame -> frame.className() + "." + frame.methodName())
                .toList());
  }

  /** The words of one entry's request. {@code values} omits the names of fields. */
  private record Input(String service, String endpoint, Set<String> pathWords, Set<String> values) {
    private static final Pattern VALUE_WORD =
        Pattern.compile("(?<!\\p{L})\\p{L}++(?![\\w-]{0,32}(?:=|\"\\s?:))");

    static Input of(Event entry) {
      String path = "";
      String values = decodePrefix(entry.operation().request());
      if (entry.operation().protocol() == Protocol.HTTP) {
        try {
          RecordedRequest request = RecordedRequest.decode(entry.operation().request());
          path = request.getPath();
          values =
              request.uri().substring(path.length()) + " " + decodePrefix(request.body().content());
        } catch (FormatException malformed) {
          // The raw bytes are searched instead.
        }
      }
      return new Input(
          entry.site().service(), entry.site().endpoint(), findWords(path), findWords(values));
    }

    private static String decodePrefix(Bytes bytes) {
      return new String(
          bytes.unwrap(), 0, Math.min(bytes.length(), MAX_SEARCHED_BYTES), StandardCharsets.UTF_8);
    }

    private static Set<String> findWords(String text) {
      return VALUE_WORD.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet());
    }
  }
}
