package io.raceproof.payload;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;

/** Creates Java serialization streams for tests. */
public final class SerializedObjects {
  private SerializedObjects() {}

  public static byte[] serializeObject(Object value) throws IOException {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    try (ObjectOutputStream output = new ObjectOutputStream(stream)) {
      output.writeObject(value);
    }
    return stream.toByteArray();
  }
}
