package io.raceproof.replay.plan;

import io.raceproof.payload.Document;
import io.raceproof.payload.Documents;
import io.raceproof.payload.HttpBodies;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Flattens HTTP messages to their scalar values, each under the name of its location. */
public final class HttpFields {
  private HttpFields() {}

  /** Returns the path segments, query parameters and body fields of a call or entry. */
  public static Map<String, String> parseRequest(Event event) {
    RecordedRequest request = RecordedRequest.decode(event.operation().request());
    return parseFields(request.uri(), HttpBodies.decodeBody(request));
  }

  /** Returns the body fields of a response, and the parts of its {@code Location}. */
  public static Map<String, String> parseResponse(Event event) {
    RecordedResponse response = RecordedResponse.decode(event.operation().response());
    return parseFields(
        HttpHeader.findValue(response.headers(), "location").orElse(""),
        HttpBodies.decodeBody(response));
  }

  /**
   * Sets the field {@code name} of a request. It tries each occurrence of the old value, so it
   * needs no encoder, and fails only if that value is escaped or compressed.
   */
  static Optional<Event> replaceField(Event event, String name, String value) {
    Map<String, String> expected = parseRequest(event);
    String oldValue = Objects.requireNonNull(expected.put(name, value));
    Operation operation = event.operation();
    RecordedRequest request = RecordedRequest.decode(operation.request());
    String text =
        request.uri()
            + "\n"
            + new String(request.body().content().unwrap(), StandardCharsets.ISO_8859_1);
    return Stream.concat(
            Stream.of(text),
            Pattern.compile(oldValue, Pattern.LITERAL)
                .matcher(text)
                .results()
                .map(
                    match ->
                        text.substring(0, match.start()) + value + text.substring(match.end())))
        .map(replaced -> replaced.split("\n", 2))
        .map(
            parts ->
                new RecordedRequest(
                    request.method(),
                    parts[0],
                    request.headers(),
                    new HttpBody(
                        request.body().capture(),
                        Bytes.wrap(parts[1].getBytes(StandardCharsets.ISO_8859_1)))))
        .map(
            replaced ->
                event.withOperation(
                    new Operation(
                        operation.protocol(),
                        operation.target(),
                        replaced.encode(),
                        operation.response(),
                        operation.completion())))
        .filter(replaced -> parseRequest(replaced).equals(expected))
        .findFirst();
  }

  /** As {@link #replaceField}, and throws {@link SandboxException} if that fails. */
  static Event replaceId(Event entry, String name, String id) {
    return replaceField(entry, name, id)
        .orElseThrow(
            () ->
                new SandboxException(
                    "The sandbox generates another id than production did, and cannot put it into "
                        + name
                        + " of "
                        + entry.site().endpoint(),
                    ""));
  }

  private static Map<String, String> parseFields(String uri, Bytes body) {
    Map<String, String> fields = new LinkedHashMap<>();
    String[] pathAndQuery = uri.split("\\?", 2);
    for (String segment : pathAndQuery[0].split("/", -1)) {
      fields.put("/" + fields.size(), segment);
    }
    if (pathAndQuery.length == 2) {
      addFields("query", Documents.parseDocument(Bytes.ofUtf8(pathAndQuery[1])), fields);
    }
    addFields("body", Documents.parseDocument(body), fields);
    return fields;
  }

  private static void addFields(String name, Document document, Map<String, String> fields) {
    if (document instanceof Document.Fields parent) {
      parent
          .fields()
          .forEach((childName, child) -> addFields(name + "." + childName, child, fields));
    } else if (document instanceof Document.Elements parent) {
      for (int index = 0; index < parent.elements().size(); index++) {
        addFields(name + "[" + index + "]", parent.elements().get(index), fields);
      }
    } else if (document instanceof Document.Text value) {
      fields.put(name, value.text());
    }
  }
}
