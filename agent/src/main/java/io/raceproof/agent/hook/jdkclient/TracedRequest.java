package io.raceproof.agent.hook.jdkclient;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Call;
import io.raceproof.agent.http.ClientExchange;
import io.raceproof.agent.http.HeaderCapture;
import io.raceproof.agent.http.RequestHead;
import io.raceproof.protocol.clock.Baggage;
import io.raceproof.protocol.clock.CausalContext;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An application's request, with the context header added and the body captured as it is sent. */
final class TracedRequest extends HttpRequest {
  private final HttpRequest original;
  private final ClientExchange exchange;
  private final @Nullable String context;
  private final boolean blocking;

  TracedRequest(HttpRequest original, Call call, boolean blocking) {
    this.blocking = blocking;
    this.original = original;
    Map<String, List<String>> fields = original.headers().map();
    exchange =
        new ClientExchange(
            call, RequestHead.forCall(original.method(), original.uri(), HeaderCapture.of(fields)));
    exchange
        .getRequestBody()
        .expectLength(original.bodyPublisher().map(BodyPublisher::contentLength).orElse(0L));
    context = exchange.admitContext();
  }

  boolean isBlocking() {
    return blocking;
  }

  ClientExchange getExchange() {
    return exchange;
  }

  @Override
  public Optional<BodyPublisher> bodyPublisher() {
    return original
        .bodyPublisher()
        .map(publisher -> new CapturingPublisher(publisher, exchange.getRequestBody()));
  }

  @Override
  public String method() {
    return original.method();
  }

  @Override
  public Optional<Duration> timeout() {
    return AgentRuntime.getBackend().isReplay() ? Optional.empty() : original.timeout();
  }

  @Override
  public boolean expectContinue() {
    return original.expectContinue();
  }

  @Override
  public URI uri() {
    return original.uri();
  }

  @Override
  public Optional<HttpClient.Version> version() {
    return original.version();
  }

  /** Reads the headers again, since OpenTelemetry's agent adds its own only while it sends. */
  @Override
  public HttpHeaders headers() {
    Map<String, List<String>> fields = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    fields.putAll(original.headers().map());
    fields.compute(
        CausalContext.HEADER_NAME, (name, old) -> context == null ? null : List.of(context));
    exchange.writeBaggage(
        fields.getOrDefault(Baggage.HEADER_NAME, List.of()),
        value ->
            fields.compute(
                Baggage.HEADER_NAME, (name, old) -> value == null ? null : List.of(value)));
    return HttpHeaders.of(fields, (name, value) -> true);
  }

  @Override
  public String toString() {
    return original.toString();
  }
}
