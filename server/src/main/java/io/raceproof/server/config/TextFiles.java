package io.raceproof.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.protocol.json.Json;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Reads the text files that users write. */
public final class TextFiles {
  static final int MAX_FILE_BYTES = 8 << 20;
  private static final Pattern JSON_ARRAY_START = Pattern.compile("\\[\\s*[\"\\]]");
  private static final Pattern SEPARATOR = Pattern.compile("[\\s,;\"]");

  private TextFiles() {}

  /**
   * Decodes UTF-8, or the encoding that a byte-order mark names. Throws {@link
   * IllegalArgumentException}.
   */
  public static String readText(Path file) {
    if (Files.isDirectory(file)) {
      throw new IllegalArgumentException(file + " is a directory; expected a file");
    }
    try (InputStream input = new FileInputStream(file.toFile())) {
      byte[] bytes = new BufferedInputStream(input).readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new IllegalArgumentException(file + " exceeds " + MAX_FILE_BYTES + " bytes");
      }
      StringWriter text = new StringWriter();
      new UnicodeReader(new ByteArrayInputStream(bytes)).transferTo(text);
      return text.toString();
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(file + " is not valid UTF-8; save it in that encoding", e);
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read " + e.getMessage(), e);
    }
  }

  /**
   * Reads a JSON array of strings, or one entry per line without blank lines and {@code #}
   * comments.
   */
  public static List<String> readEntries(Path file) {
    String text = readText(file).strip();
    if (JSON_ARRAY_START.matcher(text).lookingAt()) {
      return List.of(Json.decodeValue(text.getBytes(UTF_8), String[].class));
    }
    List<String> entries =
        text.lines()
            .map(line -> line.replaceFirst("(^|\\s)#.*", "").strip())
            .filter(line -> !line.isEmpty())
            .toList();
    for (String entry : entries) {
      if (SEPARATOR.matcher(entry).find()) {
        throw new IllegalArgumentException(
            file + ": expected one entry per line, found '" + entry + "'");
      }
    }
    return entries;
  }
}
