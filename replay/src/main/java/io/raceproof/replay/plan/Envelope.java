package io.raceproof.replay.plan;

import com.fasterxml.jackson.databind.node.TextNode;
import io.raceproof.payload.Document;
import io.raceproof.payload.Documents;
import io.raceproof.payload.HttpBodies;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.http.HttpBody;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The JSON objects around a body that a hop passes on with its status, as in {@code {"data":
 * BODY}}. Each has one field, because another might depend on that body.
 *
 * @param fieldNames outermost first
 */
record Envelope(List<String> fieldNames) {
  static final Envelope NONE = new Envelope(List.of());

  private static final Set<String> BODY_HEADER_NAMES =
      Set.of("content-type", "content-encoding", "content-length");

  /** Compares the bodies' fields, since a hop may format a body anew. */
  static Optional<Envelope> find(RecordedResponse outer, RecordedResponse inner) {
    Bytes outerBody = HttpBodies.decodeBody(outer);
    Document content = Documents.parseDocument(HttpBodies.decodeBody(inner));
    Document document = Documents.parseDocument(outerBody);
    List<String> fieldNames = new ArrayList<>();
    while (!document.equals(content)
        && isJsonContainer(outerBody.toUtf8())
        && document instanceof Document.Fields object
        && object.fields().size() == 1) {
      Map.Entry<String, Document> field = object.fields().entrySet().iterator().next();
      fieldNames.add(field.getKey());
      document = field.getValue();
    }
    return outer.status() == inner.status() && document.equals(content)
        ? Optional.of(new Envelope(List.copyOf(fieldNames)))
        : Optional.empty();
  }

  RecordedResponse wrapResponse(RecordedResponse inner) {
    if (equals(NONE)) {
      return inner;
    }
    String content = HttpBodies.decodeBody(inner).toUtf8();
    String json = isJsonContainer(content) ? content : TextNode.valueOf(content).toString();
    for (int index = fieldNames.size() - 1; index >= 0; index--) {
      json = "{" + TextNode.valueOf(fieldNames.get(index)) + ":" + json + "}";
    }
    List<HttpHeader> headers = new ArrayList<>(inner.headers());
    headers.removeIf(header -> BODY_HEADER_NAMES.contains(header.name()));
    headers.add(new HttpHeader("content-type", "application/json"));
    return new RecordedResponse(inner.status(), headers, HttpBody.of(Bytes.ofUtf8(json)));
  }

  private static boolean isJsonContainer(String text) {
    return text.stripLeading().startsWith("{") || text.stripLeading().startsWith("[");
  }
}
