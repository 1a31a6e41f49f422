package io.raceproof.protocol.http;

import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Operation;
import java.util.List;

/** The response of an HTTP {@link Operation}. */
public record RecordedResponse(int status, List<HttpHeader> headers, HttpBody body) {
  public static RecordedResponse decode(Bytes bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new RecordedResponse(
        reader.readVarInt(), HttpHeader.readAll(reader), HttpBody.readFrom(reader));
  }

  public Bytes encode() {
    ByteWriter writer = new ByteWriter(64);
    writer.writeVarLong(status);
    HttpHeader.writeAll(headers, writer);
    return body.encodeAfter(writer);
  }
}
