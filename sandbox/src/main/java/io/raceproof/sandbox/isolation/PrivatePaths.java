package io.raceproof.sandbox.isolation;

import java.nio.file.Path;
import java.util.Collection;
import java.util.List;

/** The files and directories that look empty in a sandbox, and those inside them that do not. */
public record PrivatePaths(Collection<Path> hiddenPaths, Collection<Path> exemptPaths) {
  static final PrivatePaths NONE = new PrivatePaths(List.of(), List.of());
}
