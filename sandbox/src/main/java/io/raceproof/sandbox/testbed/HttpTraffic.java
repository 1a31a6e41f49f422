package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.clock.CausalContext;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.gate.SideEffect;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.sandbox.router.CallHandler;
import io.raceproof.sandbox.router.Destination;
import io.raceproof.sandbox.router.EventLoop;
import io.raceproof.sandbox.router.PlainHttp;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Holds the HTTP calls that services make, and sends requests to services. Thread-safe. */
final class HttpTraffic implements CallHandler {
  private static final int BAD_REQUEST = 400;
  private static final int SERVICE_UNAVAILABLE = 503;

  private final Startup startup;
  private final EventLoop loop;
  private final Supplier<RunState> currentRun;

  HttpTraffic(Startup startup, EventLoop loop, Supplier<RunState> currentRun) {
    this.startup = startup;
    this.loop = loop;
    this.currentRun = currentRun;
  }

  @Override
  public CompletableFuture<Optional<RecordedResponse>> handleCall(
      Destination destination, RecordedRequest request) throws IOException {
    RunState run = currentRun.get();
    CausalContext context =
        CausalContext.parseHeader(
            HttpHeader.findValue(request.headers(), CausalContext.HEADER_NAME).orElse(null));
    if (context != null && run.containsTrace(context.traceId())) {
      return run.obtainCall(new EventId(context.traceId(), context.label().path()))
          .receiveRequest(request);
    }
    Optional<RecordedResponse> response = startup.answerCall(destination, request);
    if (response.isEmpty()) {
      String address = destination.formatAuthority() + KeyPattern.inferPattern(request.getPath());
      run.addSideEffect(new SideEffect(SideEffect.Kind.CALL, request.method() + " " + address));
    }
    // A client's retries of status 503 would arrive in later runs, and hold its connections.
    int status = context == null && run.hasEntries() ? BAD_REQUEST : SERVICE_UNAVAILABLE;
    return CompletableFuture.completedFuture(
        response.or(() -> Optional.of(RoutedCall.createEmptyResponse(status))));
  }

  @Override
  public void handleUnknownProtocol(Destination destination) {
    currentRun
        .get()
        .addSideEffect(new SideEffect(SideEffect.Kind.CALL, destination.formatAuthority()));
    startup.reportUnanswered(
        "a connection to " + destination.formatAuthority() + " in an unsupported protocol");
  }

  /** Sends the request of {@code entry} with the context that its caller sent in production. */
  void injectRequest(ServiceProcess process, Event entry) {
    RecordedRequest request = RecordedRequest.decode(entry.operation().request());
    if (request.body().capture() != HttpBody.Capture.COMPLETE) {
      throw new SandboxException(
          "the body of "
              + request.method()
              + " "
              + request.getPath()
              + " was not recorded in full: it was too large, could not be redacted, or had not arrived when the service answered",
          "wait for another occurrence");
    }
    Map<String, String> credentials = process.getEntry().credentials();
    List<HttpHeader> headers = new ArrayList<>();
    for (HttpHeader header : request.headers()) {
      if (!header.name().equals(CausalContext.HEADER_NAME)) {
        headers.add(
            new HttpHeader(header.name(), credentials.getOrDefault(header.name(), header.value())));
      }
    }
    headers.add(new HttpHeader(CausalContext.HEADER_NAME, createContext(entry).formatHeader()));
    sendRequest(
        process,
        entry,
        new RecordedRequest(request.method(), request.uri(), headers, request.body()),
        response -> {});
  }

  void forwardCall(RoutedCall call, long traceId, ServiceProcess process, Event calleeEntry) {
    sendRequest(
        process,
        calleeEntry,
        currentRun.get().getAddresses().applyProxy(call.beginForwarding(), traceId, calleeEntry),
        response -> response.ifPresentOrElse(call::answer, () -> call.fail(Completion.FAILED)));
  }

  private void sendRequest(
      ServiceProcess process,
      Event entry,
      RecordedRequest request,
      Consumer<Optional<RecordedResponse>> responseHandler) {
    String target = entry.operation().target();
    InetSocketAddress address =
        process
            .findAddress(Integer.parseInt(target.substring(target.lastIndexOf(':') + 1)))
            .orElseThrow(
                () ->
                    process.createFailure(
                        "listens on no port", "set `services." + process.getService() + ".port`"));
    RunState run = currentRun.get();
    run.openRequest(process);
    var unused =
        PlainHttp.sendRequest(loop, address, RecordedEndpoints.addHeader(request, entry))
            .whenComplete(
                (response, failure) -> {
                  if (failure != null) {
                    SandboxLog.printLine(process.getService(), failure);
                  }
                  responseHandler.accept(Optional.ofNullable(response));
                  run.closeRequest(process);
                });
  }

  private static CausalContext createContext(Event entry) {
    Position position = entry.position();
    Label fork =
        new Label(
            ValueSupplier.getTaskId(entry).path(),
            position.label().unjoined(),
            position.label().inexact());
    TaskState task = entry.task();
    return new CausalContext(
        position.traceId(),
        fork,
        position.traceStartMicros(),
        position.startMicros(),
        task.rootEndpointId(),
        task.detached(),
        task.lockDigest());
  }
}
