package io.raceproof.sandbox.isolation;

import java.nio.file.Path;
import java.util.Collection;
import java.util.List;

/**
 * The files and directories that look empty in a sandbox, and those inside them that do not.
 *
 * @param sharedDirectories read-only and without sockets; unlike overlays, they show later changes
 */
public record PrivatePaths(
    Collection<Path> hiddenPaths,
    Collection<Path> exemptPaths,
    Collection<Path> sharedDirectories) {
  static final PrivatePaths NONE = new PrivatePaths(List.of(), List.of());

  public PrivatePaths(Collection<Path> hiddenPaths, Collection<Path> exemptPaths) {
    this(hiddenPaths, exemptPaths, List.of());
  }
}
