package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.config.ServiceEntry;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the paths that a catalog entry may refer to. A result need not exist, and is never in an
 * image.
 */
public final class CatalogPaths {
  private static final Pattern SEPARATOR = Pattern.compile("[\\s:=,;@*\"']+");

  private CatalogPaths() {}

  /** Resolves each token of the command and environment against the working directory. */
  public static List<Path> listPaths(ServiceEntry entry) {
    List<Path> paths =
        new ArrayList<>(
            resolveTokens(
                entry, Stream.concat(entry.command().stream(), entry.env().values().stream())));
    entry
        .databases()
        .values()
        .forEach(script -> paths.add(Path.of(entry.workingDirectory()).resolve(script)));
    return paths;
  }

  static List<Path> listCommandPaths(ServiceEntry entry) {
    return resolveTokens(entry, entry.command().stream());
  }

  private static List<Path> resolveTokens(ServiceEntry entry, Stream<String> texts) {
    if (entry.image() != null) {
      return List.of();
    }
    Path workingDirectory = Path.of(entry.workingDirectory());
    return texts
        .flatMap(SEPARATOR::splitAsStream)
        .filter(token -> !token.isEmpty())
        .flatMap(token -> resolveToken(workingDirectory, token).stream())
        .toList();
  }

  private static Optional<Path> resolveToken(Path workingDirectory, String token) {
    try {
      return Optional.of(workingDirectory.resolve(token));
    } catch (InvalidPathException notEncodable) {
      return Optional.empty();
    }
  }
}
