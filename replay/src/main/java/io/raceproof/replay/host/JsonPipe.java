package io.raceproof.replay.host;

import io.raceproof.protocol.json.Json;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * Length-prefixed JSON messages between a worker and its host. One reader and one writer thread.
 */
public final class JsonPipe {
  private final DataInputStream input;
  private final DataOutputStream output;

  public JsonPipe(InputStream input, OutputStream output) {
    this.input = new DataInputStream(input);
    this.output = new DataOutputStream(new BufferedOutputStream(output));
  }

  public void writeMessage(Object message) throws IOException {
    byte[] json = Json.encodeValue(message);
    output.writeInt(json.length);
    output.write(json);
    output.flush();
  }

  /** Blocks for the next message, or throws {@link EOFException} once the peer has exited. */
  public <T> T readMessage(Class<T> type) throws IOException {
    int length = input.readInt();
    byte[] json = input.readNBytes(Math.max(length, 0));
    if (json.length != length) {
      throw new EOFException("expected a message of " + length + " bytes, found " + json.length);
    }
    return Json.decodeValue(json, type);
  }
}
