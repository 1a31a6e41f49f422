package io.raceproof.replay.plan;

import io.raceproof.payload.Document;
import io.raceproof.payload.Documents;
import io.raceproof.payload.HttpBodies;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import java.util.LinkedHashMap;
import java.util.Map;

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
