package io.raceproof.controller.raft;

import io.raceproof.protocol.io.PrivateFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The listed controllers that this node, while it was recovered, saw outside the group. Any other
 * listed one that the log lacks may have been promoted after a backup of that log. Not thread-safe.
 */
final class FormerVoters {
  private final RaftSettings settings;
  private final Path file;
  private Set<String> ids;

  FormerVoters(RaftSettings settings) throws IOException {
    this.settings = settings;
    file = settings.directory().resolve("former-voters.txt");
    ids = Files.exists(file) ? Set.copyOf(Files.readAllLines(file)) : Set.of();
  }

  /** Returns the other listed controllers, without the former voters. */
  Set<String> listExpectedIds() {
    return settings.voters().stream()
        .map(Voter::id)
        .filter(id -> !id.equals(settings.nodeId()) && !ids.contains(id))
        .collect(Collectors.toSet());
  }

  void recordGroup(Set<String> voterIds) throws IOException {
    Set<String> current =
        settings.voters().stream()
            .map(Voter::id)
            .filter(id -> !voterIds.contains(id))
            .collect(Collectors.toSet());
    if (!current.equals(ids)) {
      PrivateFiles.writeFile(file, String.join("\n", current).getBytes(StandardCharsets.UTF_8));
      ids = current;
    }
  }
}
