package io.raceproof.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.protocol.io.PrivateFiles;
import io.raceproof.protocol.json.Json;
import io.raceproof.server.document.Document;
import io.raceproof.server.document.TextRenderer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;

/**
 * Results go to standard output, progress and errors to standard error, in UTF-8 whatever the
 * locale.
 */
final class Terminal {
  private Terminal() {}

  static void printBytes(byte[] bytes) {
    System.out.writeBytes(bytes);
    if (bytes.length > 0 && bytes[bytes.length - 1] != '\n') {
      System.out.write('\n');
    }
    System.out.flush();
  }

  static void printText(String text) {
    printBytes(TextRenderer.escapeControls(text).getBytes(UTF_8));
  }

  static void printJson(Object value) {
    printBytes(Json.encodeValue(value));
  }

  static void printTable(Document.Table table) {
    printText(new TextRenderer().renderTable(table));
  }

  static void printProgress(String message) {
    System.err.writeBytes(
        ("raceproof: " + TextRenderer.escapeControls(message) + "\n").getBytes(UTF_8));
    System.err.flush();
  }

  static void printStackTrace(Throwable failure) {
    printProgress("internal error");
    failure.printStackTrace();
  }

  static void writeFile(Path file, byte[] content) throws IOException {
    if (Files.exists(file) && !Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
      // A link, pipe or device must not be replaced.
      Files.write(file, content);
    } else {
      PrivateFiles.writeFile(file, content);
    }
    printProgress("wrote " + file);
  }
}
