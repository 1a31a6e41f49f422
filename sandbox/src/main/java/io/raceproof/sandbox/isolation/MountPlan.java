package io.raceproof.sandbox.isolation;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** The host's files as a sandbox would see them if it started now. Immutable. */
public final class MountPlan {
  private final List<HostMount> mounts;
  private final Set<Path> knownPrivatePaths;

  /** The parameters are those of {@link Isolation#wrapCommand}. */
  public MountPlan(Collection<Path> visiblePaths, PrivatePaths privatePaths) throws IOException {
    knownPrivatePaths = HostMount.resolveExisting(privatePaths.hiddenPaths());
    mounts = HostMount.planMounts(visiblePaths, privatePaths);
  }

  /** Whether one of {@code privatePaths} has come into existence where this plan shows it. */
  public boolean exposesAny(Collection<Path> privatePaths) throws IOException {
    return HostMount.resolveExisting(privatePaths).stream()
        .anyMatch(path -> !knownPrivatePaths.contains(path) && showsPath(path));
  }

  public boolean hasSameMounts(MountPlan other) {
    return mounts.equals(other.mounts);
  }

  /** Whether a service may read {@code realPath}, and can see an outdated version of it. */
  public boolean showsPath(Path realPath) {
    for (int index = mounts.size() - 1; index >= 0; index--) {
      HostMount mount = mounts.get(index);
      if (realPath.startsWith(mount.path())) {
        return switch (mount.kind()) {
          case DIRECTORY, FILE, SYMLINK -> true;
          case SHARED_DIRECTORY, HIDDEN_DIRECTORY, HIDDEN_FILE -> false;
        };
      }
    }
    return false;
  }
}
