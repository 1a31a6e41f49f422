package io.raceproof.server.rpc;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.ObjectReader;
import io.raceproof.controller.leader.BulkQueues;
import io.raceproof.controller.leader.RequestQueue;
import io.raceproof.protocol.cluster.CandidateSink;
import io.raceproof.protocol.cluster.CollectorRegistry;
import io.raceproof.protocol.cluster.ControllerGroup;
import io.raceproof.protocol.cluster.DecisionStore;
import io.raceproof.protocol.cluster.EmitterRoster;
import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.cluster.NodeDirectory;
import io.raceproof.protocol.cluster.NodeRegistry;
import io.raceproof.protocol.cluster.PackedCandidate;
import io.raceproof.protocol.cluster.ReaderRegistry;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.cluster.RevisionSource;
import io.raceproof.protocol.cluster.StatusSource;
import io.raceproof.protocol.cluster.WebhookState;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.json.SharedValueJson;
import io.raceproof.protocol.witness.Anomaly;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Type;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A method of a controller interface on the wire: {@code POST /internal/control/NAME} with a JSON
 * array of the arguments, answered by the JSON result. Method names are unique across the
 * interfaces.
 */
public record ControlMethod(Method method) {
  public static final String PATH = "/internal/control/";

  /** A query parameter, because a request's queue is chosen before its body is parsed. */
  public static final String LIKELY_BUG_PARAMETER = "likely_bug";

  private static final Map<String, ControlMethod> METHODS =
      Stream.of(
              CandidateSink.class,
              CollectorRegistry.class,
              ControllerGroup.class,
              DecisionStore.class,
              EmitterRoster.class,
              FindingStore.class,
              NodeDirectory.class,
              NodeRegistry.class,
              ReaderRegistry.class,
              ReplayQueue.class,
              RevisionSource.class,
              StatusSource.class,
              WebhookState.class)
          .flatMap(type -> Stream.of(type.getMethods()))
          .collect(Collectors.toUnmodifiableMap(Method::getName, ControlMethod::new));

  public static ControlMethod parseName(String name) {
    return Optional.ofNullable(METHODS.get(name))
        .orElseThrow(() -> new NoSuchElementException("unknown control method " + name));
  }

  /** Serves one request on {@code service}, which implements the method's interface. */
  public byte[] handleRequest(Object service, byte[] body) throws IOException {
    Object[] arguments;
    try {
      arguments = SharedValueJson.readValue(new ByteArrayInputStream(body), this::decodeArguments);
    } catch (IOException e) {
      throw new FormatException(
          "malformed arguments of " + method.getName() + ": " + e.getMessage(), e);
    }
    return SharedValueJson.encodeValue(invokeMethod(service, arguments));
  }

  private Object[] decodeArguments(ObjectReader reader, JsonParser parser) throws IOException {
    Type[] types = method.getGenericParameterTypes();
    List<@Nullable Object> arguments = new ArrayList<>();
    if (parser.currentToken() == JsonToken.START_ARRAY) {
      while (parser.nextToken() != JsonToken.END_ARRAY && arguments.size() < types.length) {
        arguments.add(
            reader.forType(Json.MAPPER.constructType(types[arguments.size()])).readValue(parser));
      }
    }
    if (parser.currentToken() != JsonToken.END_ARRAY || arguments.size() != types.length) {
      throw new IllegalArgumentException(
          method.getName() + " takes an array of " + types.length + " arguments");
    }
    return arguments.toArray();
  }

  @Nullable Object invokeMethod(Object service, Object[] arguments) throws IOException {
    try {
      return method.invoke(service, arguments);
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  NodeClient.Request encodeRequest(Object[] arguments) {
    var array = Json.MAPPER.createArrayNode();
    Stream.of(arguments).forEach(array::addPOJO);
    boolean likelyBug =
        arguments.length > 0
            && arguments[0] instanceof PackedCandidate candidate
            && candidate.witness().anomaly() != Anomaly.NONE
            && !candidate.conflict().hints().likelyHarmless();
    return NodeClient.Request.post(
        PATH + method.getName() + (likelyBug ? "?" + LIKELY_BUG_PARAMETER + "=true" : ""),
        SharedValueJson.encodeValue(array),
        getTimeout());
  }

  @Nullable Object decodeResult(byte[] body) throws IOException {
    return SharedValueJson.<@Nullable Object>readValue(
        new ByteArrayInputStream(body),
        (reader, parser) ->
            reader
                .forType(Json.MAPPER.constructType(method.getGenericReturnType()))
                .readValue(parser));
  }

  /** Whether a call is a sign of life, which is idempotent and must find a new leader quickly. */
  boolean isHedged() {
    return Set.of("sendHeartbeat", "reportNode", "renewLease").contains(method.getName());
  }

  /** Returns the queue in which the leader parses and serves this method, if it is bulk work. */
  public Optional<RequestQueue> findQueue(BulkQueues queues, boolean likelyBug) {
    return switch (method.getName()) {
      case "submitCandidate", "submitSpeculativeCandidate" ->
          Optional.of(
              likelyBug && !queues.likelyBugs().isFull()
                  ? queues.likelyBugs()
                  : queues.candidates());
      case "offerWitnesses" -> Optional.of(queues.offers());
      case "reportReaderSites" -> Optional.of(queues.readerSites());
      default -> Optional.empty();
    };
  }

  /** Bulk calls outlast their queue's timeout, so that none is repeated while it still runs. */
  private Duration getTimeout() {
    return switch (method.getName()) {
      case "sendHeartbeat", "reportNode", "renewLease" -> Duration.ofSeconds(10);
      case "submitCandidate", "submitSpeculativeCandidate", "offerWitnesses", "reportReaderSites" ->
          Duration.ofSeconds(20);
      case "addController", "addControllerOnce", "removeController", "removeControllerOnce" ->
          Duration.ofMinutes(2);
      case "previewProof", "completeJob", "getBundle" -> Duration.ofSeconds(20);
      default -> Duration.ofSeconds(6);
    };
  }
}
