package io.raceproof.server.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** Reads the text files that the server's jar contains. */
public final class Resources {
  private Resources() {}

  public static String readText(String name) {
    try (InputStream input =
        requireNonNull(Resources.class.getResourceAsStream("/io/raceproof/server/" + name), name)) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
