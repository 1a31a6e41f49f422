package io.raceproof.faulttest.history;

import io.raceproof.protocol.event.Event;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The made-up secrets in every deposit request, which must never leave the service. */
public final class PlantedSecrets {
  public static final String CARD_NUMBER = "4539578763621486";
  public static final String BEARER_TOKEN = "fault-test-Zq8vLw3TnX5rKb7Y";

  private PlantedSecrets() {}

  /** Returns the log files in {@code directory} that hold a secret. */
  public static List<String> findLeakingLogs(Path directory) throws IOException {
    List<String> leaking = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.log")) {
      for (Path file : files) {
        if (containsSecret(Files.readAllBytes(file))) {
          leaking.add(file.toString());
        }
      }
    }
    return leaking;
  }

  private static boolean containsSecret(byte[] content) {
    String text = new String(content, StandardCharsets.ISO_8859_1);
    return text.contains(CARD_NUMBER) || text.contains(BEARER_TOKEN);
  }

  public static boolean containsSecret(Event event) {
    return containsSecret(event.operation().request().unwrap())
        || containsSecret(event.operation().response().unwrap());
  }
}
