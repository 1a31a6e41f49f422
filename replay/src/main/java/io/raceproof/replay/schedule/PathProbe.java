package io.raceproof.replay.schedule;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.run.Perturbation;
import io.raceproof.sandbox.testbed.Gate;
import io.raceproof.sandbox.testbed.Testbed;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * Finds the words in request paths that are parameters, such as {@code ann} in {@code
 * /carts/ann/items}. A word is one if the same code runs with another word in its place, and passes
 * that word on.
 */
public final class PathProbe {
  private static final String PROBE_WORD = "raceproofprobe";
  private static final int MAX_STEP_COUNT = 8;

  private PathProbe() {}

  public static List<String> findParameters(RunContext context) throws IOException {
    Set<String> parameters = new TreeSet<>();
    for (Event root : context.plan().actors().roots()) {
      if (root.operation().protocol() != Protocol.HTTP) {
        continue;
      }
      List<Event> operations =
          context.plan().recording().getTrace(root.position().traceId()).events().stream()
              .filter(event -> event.kind() == EventKind.COMMAND || event.kind() == EventKind.CALL)
              .toList();
      for (String word : listSegments(root)) {
        if (word.matches("\\D+")
            && !parameters.contains(word)
            && isParameter(context, root, word, operations)) {
          parameters.add(word);
        }
      }
    }
    return List.copyOf(parameters);
  }

  /** A proxy passes on every word, so the last live entry with it in its path must do so too. */
  private static boolean isParameter(
      RunContext context, Event root, String word, List<Event> operations) throws IOException {
    Optional<Event> innermost =
        operations.stream()
            .filter(event -> event.kind() == EventKind.COMMAND && passesOn(event, word))
            .findFirst()
            .flatMap(
                command ->
                    context
                        .plan()
                        .recording()
                        .streamEnclosingEntries(command)
                        .filter(
                            entry -> entry.equals(root) || isLiveWithSegment(context, entry, word))
                        .reduce((outer, inner) -> inner));
    return innermost.isPresent()
        && passesOnReplacement(context, innermost.get(), word, operations)
        && (innermost.get().equals(root) || passesOnReplacement(context, root, word, operations));
  }

  private static boolean isLiveWithSegment(RunContext context, Event entry, String word) {
    return entry.operation().protocol() == Protocol.HTTP
        && context.plan().liveSet().contains(entry)
        && listSegments(entry).contains(word);
  }

  private static List<String> listSegments(Event entry) {
    return List.of(RecordedRequest.decode(entry.operation().request()).getPath().split("/", -1));
  }

  private static boolean passesOnReplacement(
      RunContext context, Event entry, String word, List<Event> recordedOperations)
      throws IOException {
    Testbed testbed = context.testbed();
    context.seed().resetStores();
    testbed.beginRun(context.plan().recording().listTraces(), Perturbation.NONE);
    try {
      testbed.injectEntry(replaceSegment(entry, word));
      for (int stepCount = 0; stepCount < MAX_STEP_COUNT; stepCount++) {
        Gate gate =
            testbed.listGates().stream()
                .filter(each -> each instanceof Gate.Command || each instanceof Gate.Call)
                .findFirst()
                .orElse(null);
        if (gate == null) {
          return false;
        }
        Event event =
            gate instanceof Gate.Command command ? command.event() : ((Gate.Call) gate).event();
        if (passesOn(event, PROBE_WORD)) {
          return recordedOperations.stream()
              .anyMatch(recorded -> recorded.site().frames().equals(event.site().frames()));
        }
        if (gate instanceof Gate.Call) {
          return false;
        }
        testbed.releaseGate(gate);
      }
      return false;
    } finally {
      testbed.endRun();
    }
  }

  /** Access logs and per-route counters hold every path, so they show nothing. */
  private static boolean passesOn(Event event, String word) {
    return event.operation().request().toUtf8().contains(word)
        && event.accesses().stream()
            .noneMatch(
                access ->
                    access.type() == AccessType.APPEND || access.type() == AccessType.INCREMENT);
  }

  private static Event replaceSegment(Event entry, String word) {
    Operation operation = entry.operation();
    RecordedRequest request = RecordedRequest.decode(operation.request());
    String uri =
        request.uri().replaceFirst("(?<=/)" + Pattern.quote(word) + "(?=[/?]|$)", PROBE_WORD);
    return entry.withOperation(
        new Operation(
            operation.protocol(),
            operation.target(),
            new RecordedRequest(request.method(), uri, request.headers(), request.body()).encode(),
            operation.response(),
            operation.completion()));
  }
}
