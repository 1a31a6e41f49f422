package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.stores.api.StoreDrivers;
import io.raceproof.stores.api.StoreRelocation;
import io.raceproof.stores.api.StoreSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Reconciles the addresses that the catalog gives services with those in the recording, by
 * comparing a live operation with the same operation as recorded. Covers one run. Thread-safe.
 */
final class RecordedAddresses {
  private final StoreSet stores;
  private final List<Event> recordedEvents;
  private final Map<String, String> callTargets = new ConcurrentHashMap<>();

  RecordedAddresses(List<Trace> recordedTraces, StoreSet stores) {
    this.stores = stores;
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

  /**
   * Repeats on {@code live}, a call of the trace {@code traceId}, what a proxy did to the call that
   * {@code calleeEntry} received.
   */
  RecordedRequest applyProxy(RecordedRequest live, long traceId, Event calleeEntry) {
    // The entry may have been moved to another trace or step.
    Optional<Event> call =
        recordedEvents.stream()
            .filter(
                event ->
                    event.kind() == EventKind.ENTRY
                        && event.operation().equals(calleeEntry.operation()))
            .sorted(Comparator.comparing(entry -> entry.position().traceId() != traceId))
            .map(ValueSupplier::getTaskId)
            .flatMap(
                id ->
                    recordedEvents.stream()
                        .filter(
                            event -> event.kind() == EventKind.CALL && event.getId().equals(id)))
            .findFirst();
    if (call.isEmpty()) {
      return live;
    }
    ProxyRewrite proxy =
        new ProxyRewrite(
            RecordedRequest.decode(call.get().operation().request()),
            RecordedRequest.decode(calleeEntry.operation().request()));
    List<HttpHeader> headers = new ArrayList<>(live.headers());
    if (call.get().position().traceId() == traceId) {
      headers.addAll(proxy.listAddedHeaders(live));
    }
    return new RecordedRequest(live.method(), proxy.rewriteUri(live.uri()), headers, live.body());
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
    stores.checkAddresses(sameStep.isEmpty() ? sameCommands : sameStep, List.of(command));
    if (sameCommands.isEmpty()) {
      recordedEvents.stream()
          .filter(event -> StoreDrivers.isMergedBatch(command, event))
          .forEach(part -> stores.checkAddresses(List.of(part), List.of(command)));
    }
  }

  /** Throws {@link StoreRelocation} if {@code origin}'s deliveries came from another address. */
  void checkPolls(Origin origin, List<Event> polls) {
    polls.stream()
        .collect(Collectors.groupingBy(poll -> poll.operation().protocol()))
        .forEach(
            (protocol, livePolls) ->
                stores.checkAddresses(
                    recordedEvents.stream()
                        .filter(
                            event ->
                                event.kind() == EventKind.ENTRY && event.origin().equals(origin))
                        .filter(event -> event.operation().protocol() == protocol)
                        .toList(),
                    livePolls));
  }

  Event renameStores(Event event) {
    return stores.renameStores(event);
  }

  private static String describeRoute(Event call) {
    RecordedRequest request = RecordedRequest.decode(call.operation().request());
    return request.method() + " " + request.getPath();
  }
}
