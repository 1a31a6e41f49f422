package io.raceproof.replay.oracle;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.raceproof.payload.HttpBodies;
import io.raceproof.payload.serial.JavaSerialization;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.json.Json;
import io.raceproof.stores.redis.model.RedisRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** Splits keys and values of any encoding into comparable tokens. */
final class Text {
  private static final Pattern TOKEN = Pattern.compile("[A-Za-z0-9]+");

  private static final Pattern RESP_LENGTH = Pattern.compile("(?m)^[$*%]\\d+\r\n");

  private static final Pattern PAIR_SEPARATOR = Pattern.compile("[&;,|]");
  private static final Pattern PAIR = Pattern.compile("([\\w.-]{1,40})=([^=]*)");

  private static final int MAX_DECOMPRESSED_BYTES = 1 << 20;

  private Text() {}

  /**
   * Decodes one character for each byte, so that distinct binary values stay distinct. A gzip
   * stream is decompressed, and a Java-serialized object becomes JSON first.
   */
  static String decodeBytes(Bytes bytes) {
    return new String(
        JavaSerialization.convertToJson(decompressGzip(bytes)).unwrap(),
        StandardCharsets.ISO_8859_1);
  }

  /** Returns {@code bytes} unchanged unless they are a gzip stream of limited size. */
  private static Bytes decompressGzip(Bytes bytes) {
    byte[] array = bytes.unwrap();
    if (array.length < 2 || array[0] != 0x1f || array[1] != (byte) 0x8b) {
      return bytes;
    }
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(array))) {
      byte[] content = input.readNBytes(MAX_DECOMPRESSED_BYTES);
      return input.read() < 0 ? Bytes.wrap(content) : bytes;
    } catch (IOException notGzip) {
      return bytes;
    }
  }

  /** Decodes the request of a command or delivery, without RESP's length prefixes. */
  static String decodeRequest(Event event) {
    String text = decodeBytes(event.operation().request());
    if (event.operation().protocol() == Protocol.REDIS
        && event.kind() == EventKind.COMMAND
        && JavaSerialization.containsHeader(text)) {
      return RedisRequest.fromBytes(event.operation().request()).commands().stream()
          .flatMap(
              command ->
                  Stream.concat(
                      Stream.of(command.name()),
                      command.arguments().stream().map(Text::decodeBytes)))
          .collect(Collectors.joining("\r\n", "", "\r\n"));
    }
    return event.operation().protocol() == Protocol.REDIS
        ? RESP_LENGTH.matcher(text).replaceAll("")
        : text;
  }

  /** Decodes what a service sent: a command, a call's URI and body, or an entry's response. */
  static String decodeOutput(Event event) {
    Operation operation = event.operation();
    if (!Responses.isHttp(operation)) {
      return event.kind() == EventKind.COMMAND ? decodeRequest(event) : "";
    }
    if (event.kind() == EventKind.CALL) {
      RecordedRequest request = RecordedRequest.decode(operation.request());
      return request.uri() + " " + decodeBytes(HttpBodies.decodeBody(request));
    }
    return Responses.decodeResponse(operation)
        .map(response -> response.status() + " " + decodeBytes(HttpBodies.decodeBody(response)))
        .orElse("");
  }

  static Stream<String> splitTokens(String text) {
    return TOKEN.matcher(text).results().map(MatchResult::group);
  }

  static String replaceTokens(String text, Function<String, String> replacement) {
    return TOKEN
        .matcher(text)
        .replaceAll(match -> Matcher.quoteReplacement(replacement.apply(match.group())));
  }

  static boolean containsDigit(String text) {
    return text.chars().anyMatch(Character::isDigit);
  }

  /** Parses {@code text} if it is a JSON object or array, or a list of {@code name=value} pairs. */
  static Optional<JsonNode> parseDocument(String text) {
    String stripped = text.stripLeading();
    if (!stripped.startsWith("{") && !stripped.startsWith("[")) {
      return parsePairs(text);
    }
    try {
      return Optional.of(
          Json.MAPPER
              .reader()
              .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
              .readTree(stripped));
    } catch (IOException notJson) {
      return Optional.empty();
    }
  }

  /**
   * Returns the scalar fields of a JSON or form-encoded text, at any depth. Other text is one
   * unnamed field.
   */
  static List<Field> parseFields(String text) {
    List<Field> fields = new ArrayList<>();
    parseDocument(text)
        .ifPresentOrElse(
            document -> collectFields("", document, fields),
            () -> {
              for (String pair : text.split("&", -1)) {
                int separatorIndex = pair.indexOf('=');
                fields.add(
                    new Field(
                        pair.substring(0, Math.max(0, separatorIndex)),
                        pair.substring(separatorIndex + 1)));
              }
            });
    return fields;
  }

  /** Returns the fields of the query and the body of {@code request}. */
  static List<Field> parseFields(RecordedRequest request) {
    List<Field> fields = parseFields(decodeBytes(HttpBodies.decodeBody(request)));
    int queryIndex = request.uri().indexOf('?');
    if (queryIndex >= 0) {
      fields.addAll(parseFields(request.uri().substring(queryIndex + 1)));
    }
    return fields;
  }

  private static Optional<JsonNode> parsePairs(String text) {
    ObjectNode document = Json.MAPPER.createObjectNode();
    for (String pair : PAIR_SEPARATOR.split(text, -1)) {
      Matcher matcher = PAIR.matcher(pair);
      if (!matcher.matches() || document.has(matcher.group(1))) {
        return Optional.empty();
      }
      document.put(matcher.group(1), matcher.group(2));
    }
    return Optional.of(document);
  }

  private static void collectFields(String name, JsonNode node, List<Field> fields) {
    if (node.isObject()) {
      node.properties()
          .forEach(property -> collectFields(property.getKey(), property.getValue(), fields));
    } else if (node.isArray()) {
      node.forEach(element -> collectFields(name, element, fields));
    } else if (!node.isNull()) {
      fields.add(new Field(name, node.asText()));
    }
  }

  record Field(String name, String value) {}
}
