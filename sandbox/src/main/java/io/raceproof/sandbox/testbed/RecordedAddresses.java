package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.stores.api.StoreDrivers;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Reconciles the addresses that the catalog gives services with those in the recording, by
 * comparing a live operation with the same operation as recorded. Covers one run. Thread-safe.
 */
final class RecordedAddresses {
  private final List<Event> recordedEvents;
  private final Map<String, String> callTargets = new ConcurrentHashMap<>();

  RecordedAddresses(List<Trace> recordedTraces) {
    recordedEvents = recordedTraces.stream().flatMap(trace -> trace.events().stream()).toList();
  }

  /** Returns the operation of {@code call} with the target that production used for it. */
  Operation translateCall(Event call) {
    Operation live = call.operation();
    List<String> targets =
        recordedEvents.stream()
            .filter(
                event ->
                    event.kind() == EventKind.CALL && event.operation().protocol() == Protocol.HTTP)
            .filter(
                event ->
                    event.site().id() == call.site().id() || event.getId().equals(call.getId()))
            .filter(event -> describeRoute(event).equals(describeRoute(call)))
            .sorted(Comparator.comparing(event -> !event.getId().equals(call.getId())))
            .map(event -> event.operation().target())
            .toList();
    if (!targets.isEmpty()) {
      callTargets.put(
          live.target(), targets.contains(live.target()) ? live.target() : targets.get(0));
    }
    return live.withTarget(callTargets.getOrDefault(live.target(), live.target()));
  }

  /** Throws {@link StoreRelocation} if production sent {@code command} to another address. */
  void checkCommand(Event command) {
    List<Event> sameCommands =
        recordedEvents.stream()
            .filter(
                event ->
                    event.kind() == EventKind.COMMAND
                        && event.position().traceId() == command.position().traceId())
            .filter(event -> event.operation().request().equals(command.operation().request()))
            .toList();
    List<Event> sameStep =
        sameCommands.stream().filter(event -> event.getId().equals(command.getId())).toList();
    checkAuthorities(
        listAuthorities(sameStep.isEmpty() ? sameCommands : sameStep),
        listAuthorities(List.of(command)));
  }

  /** Throws {@link StoreRelocation} if {@code origin}'s deliveries came from another address. */
  void checkPolls(Origin origin, List<Event> polls) {
    polls.stream()
        .collect(Collectors.groupingBy(poll -> poll.operation().protocol()))
        .forEach(
            (protocol, livePolls) ->
                checkAuthorities(
                    listAuthorities(
                        recordedEvents.stream()
                            .filter(
                                event ->
                                    event.kind() == EventKind.ENTRY
                                        && event.origin().equals(origin))
                            .filter(event -> event.operation().protocol() == protocol)
                            .toList()),
                    listAuthorities(livePolls)));
  }

  private static void checkAuthorities(List<String> recorded, List<String> live) {
    if (recorded.size() == 1 && live.size() == 1 && !recorded.equals(live)) {
      throw new StoreRelocation(recorded.get(0), live.get(0));
    }
  }

  private static List<String> listAuthorities(List<Event> storeEvents) {
    return storeEvents.stream()
        .map(Event::operation)
        .flatMap(
            operation ->
                StoreDrivers.findDriver(operation.protocol())
                    .map(driver -> driver.getAddress(operation))
                    .stream())
        .map(address -> address.host() + ":" + address.port())
        .distinct()
        .toList();
  }

  private static String describeRoute(Event call) {
    RecordedRequest request = RecordedRequest.decode(call.operation().request());
    return request.method() + " " + request.getPath();
  }
}
