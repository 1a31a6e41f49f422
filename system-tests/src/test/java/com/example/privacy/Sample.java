package com.example.privacy;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.DeflaterInputStream;

/** One line of {@code privacy-samples.txt}. */
public record Sample(String expectation, String channel, String value, String text) {
  public static List<Sample> readSamples() throws IOException {
    try (InputStream input = Sample.class.getResourceAsStream("/privacy-samples.txt")) {
      return new String(input.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(line -> line.split(" \\| ", 4))
          .map(
              cells ->
                  new Sample(
                      cells[0],
                      cells[1],
                      cells[2],
                      cells[3].replace("~", cells[2]).replace("\\n", "\n")))
          .toList();
    }
  }

  public boolean isDocument() {
    return !List.of("header", "uri", "redis", "sql").contains(channel);
  }

  public byte[] encodeDocument() throws IOException {
    byte[] bytes = text.getBytes(UTF_8);
    return switch (channel) {
      case "bom" -> ("\uFEFF" + text).getBytes(UTF_8);
      case "zlib" -> new DeflaterInputStream(new ByteArrayInputStream(bytes)).readAllBytes();
      case "mime" -> Base64.getMimeEncoder().encode(bytes);
      case "hex" -> HexFormat.of().formatHex(bytes).getBytes(UTF_8);
      case "utf16" -> text.getBytes(UTF_16LE);
      default -> bytes;
    };
  }
}
