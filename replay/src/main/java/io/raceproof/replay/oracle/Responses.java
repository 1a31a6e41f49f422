package io.raceproof.replay.oracle;

import com.fasterxml.jackson.databind.JsonNode;
import io.raceproof.payload.HttpBodies;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reduces responses to what tells success from refusal, since many services refuse with status 200.
 */
final class Responses {
  private static final Set<String> SAFE_METHODS = Set.of("GET", "HEAD", "OPTIONS");

  private Responses() {}

  /**
   * Whether the operation is encoded as a {@link RecordedRequest} and a {@link RecordedResponse}.
   */
  static boolean isHttp(Operation operation) {
    return operation.protocol() == Protocol.HTTP || operation.protocol() == Protocol.GRPC;
  }

  static boolean hasSafeMethod(RecordedRequest request) {
    return SAFE_METHODS.contains(request.method());
  }

  static Optional<RecordedResponse> decodeResponse(Operation operation) {
    return operation.completion() == Completion.REPLIED
        ? Optional.of(RecordedResponse.decode(operation.response()))
        : Optional.empty();
  }

  /**
   * Returns the status and the words of the body, without numbers, ids and the content of arrays.
   */
  static String classifyResponse(Operation operation, ValueMask mask) {
    return decodeResponse(operation)
        .map(
            response -> {
              String body = Text.decodeBytes(HttpBodies.decodeBody(response));
              return response.status()
                  + " "
                  + Text.parseDocument(body)
                      .map(document -> classifyNode(document, mask))
                      .orElseGet(() -> selectWords(body, mask));
            })
        .orElseGet(() -> operation.completion().name());
  }

  /**
   * Returns the words and short numbers of the body and the redirection, any of which may be an
   * error code.
   */
  static Stream<String> streamCodes(Operation operation, ValueMask mask) {
    return decodeResponse(operation).stream()
        .flatMap(
            response ->
                Stream.of(
                    Text.decodeBytes(response.body().content()),
                    HttpHeader.findValue(response.headers(), "location").orElse("")))
        .map(mask::maskText)
        .flatMap(Text::splitTokens)
        .filter(token -> token.matches("\\d{1,6}|\\D+"))
        .sorted();
  }

  private static String classifyNode(JsonNode node, ValueMask mask) {
    if (!node.isObject()) {
      return selectWords(node.asText(), mask);
    }
    return node.properties().stream()
        .map(
            property ->
                selectWords(property.getKey(), mask)
                    + ":"
                    + classifyNode(property.getValue(), mask))
        .distinct()
        .sorted()
        .collect(Collectors.joining(",", "{", "}"));
  }

  private static String selectWords(String text, ValueMask mask) {
    // An allocated id is masked only where it was allocated, so its placeholder is no word either.
    return Text.splitTokens(mask.maskText(text).replaceAll("[A-Za-z]*<id>", "0"))
        .filter(token -> !Text.containsDigit(token))
        .collect(Collectors.joining(" "));
  }
}
