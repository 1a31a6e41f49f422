package io.raceproof.protocol.http;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Operation;
import java.util.List;

/**
 * The request of an HTTP {@link Operation}.
 *
 * @param uri the raw path and query
 */
public record RecordedRequest(String method, String uri, List<HttpHeader> headers, HttpBody body) {
  public static RecordedRequest decode(Bytes bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new RecordedRequest(
        reader.readString(),
        reader.readString(),
        HttpHeader.readAll(reader),
        HttpBody.readFrom(reader));
  }

  public Bytes encode() {
    ByteWriter writer = new ByteWriter(128);
    writer.writeString(method);
    writer.writeString(uri);
    HttpHeader.writeAll(headers, writer);
    return body.encodeAfter(writer);
  }

  /** Returns {@code uri} without its query. */
  public String getPath() {
    int queryIndex = uri.indexOf('?');
    return queryIndex < 0 ? uri : uri.substring(0, queryIndex);
  }
}
