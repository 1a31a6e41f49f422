package io.raceproof.oracle.outcome;

import io.raceproof.payload.HttpBodies;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoredValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The values in requests and responses. */
public final class Messages {
  public static final Set<String> REPLACING_METHODS = Set.of("PUT", "PATCH");

  private static final Set<String> SAFE_METHODS = Set.of("GET", "HEAD", "OPTIONS");
  private static final Pattern EMBEDDED_FIELD =
      Pattern.compile("(\\w++)(?:\"\\s*:\\s*\"?|=)([^\"&,{}\\[\\]\\p{Cntrl}]+)");

  private Messages() {}

  public static Optional<RecordedRequest> decodeRequest(Event event) {
    return isHttp(event)
        ? Optional.of(RecordedRequest.decode(event.operation().request()))
        : Optional.empty();
  }

  public static Optional<RecordedResponse> decodeResponse(Event event) {
    return isHttp(event) && !event.operation().response().isEmpty()
        ? Optional.of(RecordedResponse.decode(event.operation().response()))
        : Optional.empty();
  }

  /**
   * Counts the refusals that HTTP defines as temporary: those with status 429 (RFC 6585), and
   * errors with a {@code Retry-After} header (RFC 9110).
   */
  public static long countRateRefusals(List<RunStep> steps) {
    return steps.stream()
        .map(RunStep::event)
        .filter(event -> event.kind() == EventKind.ENTRY)
        .flatMap(event -> decodeResponse(event).stream())
        .filter(
            response ->
                response.status() == 429
                    || (response.status() >= 400
                        && HttpHeader.findValue(response.headers(), "retry-after").isPresent()))
        .count();
  }

  /** Whether HTTP defines the request's method as read-only. */
  public static boolean hasSafeMethod(Event event) {
    return decodeRequest(event)
        .filter(request -> SAFE_METHODS.contains(request.method()))
        .isPresent();
  }

  public static String getPath(Event event) {
    return decodeRequest(event).map(RecordedRequest::getPath).orElse("");
  }

  /** Lists the query and body of a request, or the named values inside a broker's frame. */
  public static List<Leaf> listArguments(Event event) {
    return decodeRequest(event)
        .map(Messages::listArguments)
        .orElseGet(
            () ->
                EMBEDDED_FIELD
                    .matcher(event.operation().request().toUtf8())
                    .results()
                    .map(match -> new Leaf("", match.group(1), match.group(2), false))
                    .toList());
  }

  private static List<Leaf> listArguments(RecordedRequest request) {
    String query =
        request.uri().substring(Math.min(request.getPath().length() + 1, request.uri().length()));
    return Stream.of(Bytes.ofUtf8(query), HttpBodies.decodeBody(request))
        .flatMap(content -> Leaf.listAll("", content).stream())
        .toList();
  }

  /** Lists the status, redirect target and body of a response. */
  public static List<Leaf> listResults(Event event) {
    return listResults(event, body -> Leaf.listAll("", body));
  }

  /** As {@link #listResults(Event)}, but the index of an array's element is part of its path. */
  public static List<Leaf> listIndexedResults(Event event) {
    return listResults(event, body -> Leaf.listIndexed(StoredValue.ofScalar(body)));
  }

  private static List<Leaf> listResults(Event event, Function<Bytes, List<Leaf>> bodyParser) {
    List<Leaf> leaves = new ArrayList<>();
    decodeResponse(event)
        .ifPresent(
            response -> {
              leaves.add(new Leaf("status", "", "HTTP " + response.status(), false));
              for (String name : List.of("location", "grpc-status")) {
                HttpHeader.findValue(response.headers(), name)
                    .ifPresent(value -> leaves.add(new Leaf(name, "", name + " " + value, false)));
              }
              leaves.addAll(bodyParser.apply(HttpBodies.decodeBody(response)));
            });
    return leaves;
  }

  private static boolean isHttp(Event event) {
    Protocol protocol = event.operation().protocol();
    return protocol == Protocol.HTTP || protocol == Protocol.GRPC;
  }
}
