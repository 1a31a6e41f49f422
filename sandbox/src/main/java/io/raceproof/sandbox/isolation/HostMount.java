package io.raceproof.sandbox.isolation;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One host path that is visible in a sandbox, at the same path. */
record HostMount(Kind kind, Path path) {
  private static final List<String> SYSTEM_DIRECTORIES =
      List.of("bin", "etc", "lib", "lib64", "nix", "opt", "sbin", "srv", "tmp", "usr", "var");
  private static final Set<String> PRIVATE_DIRECTORIES = Set.of("dev", "proc", "run", "sys");
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  enum Kind {
    /**
     * An overlay with an upper layer in memory. Writes never reach the host, and a Unix socket in
     * the lower layer refuses connections.
     */
    DIRECTORY,
    /** A read-only bind mount. */
    FILE,
    /** A read-only bind mount. */
    SHARED_DIRECTORY,
    SYMLINK,
    /** An empty directory over one that an earlier mount shows. */
    HIDDEN_DIRECTORY,
    HIDDEN_FILE
  }

  /**
   * Covers the system directories and the top-level directory of each of {@code visiblePaths},
   * except {@code privatePaths}.
   */
  static List<HostMount> planMounts(Collection<Path> visiblePaths, PrivatePaths privatePaths)
      throws IOException {
    Set<String> topLevelNames = new TreeSet<>(SYSTEM_DIRECTORIES);
    for (Path path : visiblePaths) {
      for (Path form :
          List.of(path.normalize(), Files.exists(path) ? path.toRealPath() : path.normalize())) {
        if (form.isAbsolute() && form.getNameCount() > 0) {
          topLevelNames.add(form.getName(0).toString());
        }
      }
    }
    topLevelNames.removeAll(PRIVATE_DIRECTORIES);
    List<Path> mountPoints = readMountPoints();
    List<HostMount> mounts = new ArrayList<>();
    for (String name : topLevelNames) {
      addMounts(Path.of("/", name), mountPoints, mounts);
    }
    Set<Path> hiddenPaths = resolveExisting(privatePaths.hiddenPaths());
    Set<Path> changedPaths = new TreeSet<>(resolveExisting(privatePaths.exemptPaths()));
    changedPaths.addAll(hiddenPaths);
    // A directory precedes what it contains, so the innermost of these paths decides.
    Map<Path, Boolean> visibility = new LinkedHashMap<>();
    topLevelNames.forEach(name -> visibility.put(Path.of("/", name), true));
    for (Path path : changedPaths) {
      Optional<Boolean> visible =
          visibility.keySet().stream()
              .filter(path::startsWith)
              .reduce((outer, inner) -> inner)
              .map(visibility::get);
      if (hiddenPaths.contains(path) && visible.orElse(false)) {
        mounts.add(
            new HostMount(
                Files.isDirectory(path) ? Kind.HIDDEN_DIRECTORY : Kind.HIDDEN_FILE, path));
        visibility.put(path, false);
      } else if (!hiddenPaths.contains(path) && !visible.orElse(true)) {
        addMounts(path, mountPoints, mounts);
        visibility.put(path, true);
      }
    }
    listPrivateScripts(visiblePaths, hiddenPaths)
        .forEach(path -> mounts.add(new HostMount(Kind.FILE, path)));
    privatePaths
        .sharedDirectories()
        .forEach(path -> mounts.add(new HostMount(Kind.SHARED_DIRECTORY, path)));
    return mounts;
  }

  /**
   * Lists the SQL scripts among and directly inside {@code visiblePaths} that a private directory
   * would hide. A configuration is kept there for its secrets, and its schemas lie beside it.
   */
  private static Set<Path> listPrivateScripts(Collection<Path> visiblePaths, Set<Path> hiddenPaths)
      throws IOException {
    Set<Path> scripts = new TreeSet<>();
    for (Path path : visiblePaths.stream().map(Path::normalize).toList()) {
      if (PRIVATE_DIRECTORIES.stream().noneMatch(name -> path.startsWith("/" + name))) {
        continue;
      }
      File[] children =
          Objects.requireNonNullElse(path.toFile().listFiles(), new File[] {path.toFile()});
      for (File child : children) {
        Path real = child.getCanonicalFile().toPath();
        if (child.isFile()
            && real.toString().toLowerCase(Locale.ROOT).endsWith(".sql")
            && hiddenPaths.stream().noneMatch(real::startsWith)) {
          scripts.add(child.toPath());
        }
      }
    }
    return scripts;
  }

  static Set<Path> resolveExisting(Collection<Path> paths) throws IOException {
    Set<Path> realPaths = new HashSet<>();
    for (Path path : paths) {
      if (path.isAbsolute() && Files.exists(path)) {
        // Unlike toRealPath, this accepts a path that another process deletes meanwhile.
        realPaths.add(path.toFile().getCanonicalFile().toPath());
      }
    }
    return realPaths;
  }

  /** An overlay cannot span mount points, so a directory that contains one is split by entry. */
  private static void addMounts(Path path, List<Path> mountPoints, List<HostMount> mounts)
      throws IOException {
    if (Files.isSymbolicLink(path)) {
      mounts.add(new HostMount(Kind.SYMLINK, path));
    } else if (Files.isRegularFile(path)) {
      mounts.add(new HostMount(Kind.FILE, path));
    } else if (Files.isDirectory(path) && Files.isReadable(path) && Files.isExecutable(path)) {
      if (mountPoints.stream().noneMatch(point -> point.startsWith(path) && !point.equals(path))) {
        mounts.add(new HostMount(Kind.DIRECTORY, path));
        return;
      }
      try (Stream<Path> entries = Files.list(path)) {
        for (Path entry : entries.sorted().toList()) {
          addMounts(entry, mountPoints, mounts);
        }
      }
    }
  }

  private static List<Path> readMountPoints() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/mounts")).stream()
        .map(line -> OCTAL_ESCAPE.matcher(line.split(" ", -1)[1]))
        .map(
            matcher ->
                matcher.replaceAll(
                    escape ->
                        Matcher.quoteReplacement(
                            Character.toString(Integer.parseInt(escape.group(1), 8)))))
        .map(Path::of)
        .toList();
  }
}
