package io.raceproof.protocol.io;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/**
 * Reads files before a service's {@code main}. The first file channel, which {@code Files} opens,
 * loads the JDK's network library, and that reads {@code java.net.preferIPv4Stack} for good.
 */
public final class StreamFiles {
  private StreamFiles() {}

  public static byte[] readBytes(Path file) throws IOException {
    try (InputStream input = new FileInputStream(file.toFile())) {
      return input.readAllBytes();
    }
  }

  public static String readText(Path file) throws IOException {
    return new String(readBytes(file), StandardCharsets.UTF_8);
  }
}
