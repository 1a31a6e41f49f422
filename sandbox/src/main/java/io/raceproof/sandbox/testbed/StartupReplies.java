package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.StartupCalls;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.protocol.witness.ReaderExamples;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.sandbox.router.Destination;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The replies that services got to their start-up calls in production. They are fetched when a
 * starting process first calls out. Thread-safe; only the testbed's thread calls {@link
 * #serveRequests}.
 */
public final class StartupReplies {
  private static final long FETCH_TIMEOUT_SECONDS = 15;

  private final ReaderSource source;
  private final Map<String, List<Trace>> tracesByService = new ConcurrentHashMap<>();
  private final Set<ServiceProcess> fetchedProcesses =
      Collections.newSetFromMap(new WeakHashMap<>());
  private final Queue<CompletableFuture<Boolean>> fetchRequests = new ConcurrentLinkedQueue<>();

  StartupReplies(ReaderSource source) {
    this.source = source;
  }

  /** Returns the recordings that a bundle needs to start {@code services}. */
  public List<ReaderExamples> listRecordings(List<String> services) {
    return services.stream()
        .map(
            service ->
                new ReaderExamples(
                    List.of(StartupCalls.getResource(service)),
                    tracesByService.getOrDefault(service, List.of())))
        .filter(recording -> !recording.traces().isEmpty())
        .toList();
  }

  /** Returns whether production has restarted a running service that started from a recording. */
  boolean refreshRecording(String service) {
    return !tracesByService.getOrDefault(service, List.of()).isEmpty() && fetchRecording(service);
  }

  /** Returns whether the recording has changed. */
  boolean fetchRecording(String service) {
    try {
      List<Trace> traces = source.findReaders(List.of(StartupCalls.getResource(service)));
      return !traces.equals(tracesByService.put(service, traces));
    } catch (SandboxException e) {
      SandboxLog.printLine("host", e);
      return false;
    }
  }

  /** Waits until the testbed's thread has fetched the recordings of the starting processes. */
  void awaitFetch() {
    CompletableFuture<Boolean> request = new CompletableFuture<>();
    fetchRequests.add(request);
    request.completeOnTimeout(false, FETCH_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }

  /** Ends the calls of {@link #awaitFetch}, and returns whether there were any. */
  boolean serveRequests(List<ServiceProcess> starting) {
    CompletableFuture<Boolean> request = fetchRequests.poll();
    if (request == null) {
      return false;
    }
    for (ServiceProcess process : starting) {
      if (fetchedProcesses.add(process)) {
        fetchRecording(process.getService());
      }
    }
    request.complete(true);
    return true;
  }

  /**
   * Finds a reply that one of {@code callers} got, or that came from {@code destination}. A
   * caller's own may come from another host, since a client picks among a registry's servers. The
   * same host is preferred, and then the closest query.
   *
   * @param callers the services that may have sent {@code request}
   */
  Optional<RecordedResponse> findReply(
      Predicate<String> callers, Destination destination, RecordedRequest request) {
    Predicate<Event> ownCall = call -> callers.test(call.origin().service());
    Predicate<Event> sameHost = call -> isAddressedTo(call, destination);
    return tracesByService.values().stream()
        .flatMap(List::stream)
        .flatMap(trace -> trace.events().stream())
        .filter(ownCall.or(sameHost))
        .filter(
            call ->
                decodeRequest(call).method().equals(request.method())
                    && decodeRequest(call).getPath().equals(request.getPath()))
        .max(
            Comparator.comparing(ownCall::test)
                .thenComparing(sameHost::test)
                .thenComparingLong(call -> countSharedParameters(decodeRequest(call), request))
                .thenComparingLong(call -> call.position().startMicros()))
        .map(call -> RecordedResponse.decode(call.operation().response()))
        .filter(response -> response.body().capture() == HttpBody.Capture.COMPLETE);
  }

  private static boolean isAddressedTo(Event call, Destination destination) {
    return Stream.concat(destination.hostNames().stream(), Stream.of(destination.address()))
        .anyMatch(host -> call.operation().target().equals(host + ":" + destination.port()));
  }

  private static long countSharedParameters(RecordedRequest recorded, RecordedRequest live) {
    return Stream.of(recorded.uri().split("[?&]", -1))
        .filter(List.of(live.uri().split("[?&]", -1))::contains)
        .count();
  }

  private static RecordedRequest decodeRequest(Event call) {
    return RecordedRequest.decode(call.operation().request());
  }
}
