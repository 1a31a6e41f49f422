package io.raceproof.sandbox.build;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.image.ImageEntry;
import io.raceproof.protocol.image.UnpackedImage;
import io.raceproof.sandbox.isolation.Isolation;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * One process's view of an image, inside a sandbox. It has its own user and mount namespaces, with
 * a copy-on-write root. It shares the sandbox's network and PID namespaces, on which the router and
 * the quiescence detector depend.
 */
public record Container(ImageEntry settings, UnpackedImage image) {
  private static final int MAX_LINK_COUNT = 40;

  /** What container runtimes set for an image that does not. */
  private static final Map<String, String> DEFAULT_ENVIRONMENT =
      Map.of(
          "PATH", "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin", "HOME", "/tmp");

  /** These would also act on the programs that set the container up. */
  private static final List<String> DEFERRED_VARIABLES =
      List.of("PATH", "LD_LIBRARY_PATH", "LD_PRELOAD");

  /** Returns {@code entry} with the whole command and environment of the image's process. */
  public ServiceEntry completeEntry(ServiceEntry entry) {
    List<String> command = new ArrayList<>();
    if (settings.keepsEntrypoint()) {
      command.addAll(image.entrypoint());
    }
    command.addAll(entry.command().isEmpty() ? image.defaultArguments() : entry.command());
    if (command.isEmpty()) {
      throw new SandboxException(
          "the image " + settings.name() + " has no entrypoint", "give its entry a `command`");
    }
    Map<String, String> environment = new HashMap<>(DEFAULT_ENVIRONMENT);
    environment.putAll(image.env());
    environment.putAll(entry.env());
    return entry.withSettings(command, environment, entry.port());
  }

  /**
   * Changes the command of {@code builder} so that it runs in the container.
   *
   * @param sharedFiles the sandbox's files that the process reads, by their paths in the container
   */
  public void confineProcess(
      ProcessBuilder builder,
      Isolation isolation,
      Map<String, Path> sharedFiles,
      Path scratchDirectory)
      throws IOException {
    Map<String, Path> files = new LinkedHashMap<>();
    for (Map.Entry<String, Path> file : listFiles(sharedFiles, scratchDirectory).entrySet()) {
      files.put(resolveFile(file.getKey()), file.getValue());
    }
    Map<String, String> deferred = new LinkedHashMap<>(builder.environment());
    deferred.keySet().retainAll(DEFERRED_VARIABLES);
    builder.environment().keySet().removeAll(DEFERRED_VARIABLES);
    builder.environment().put("PATH", System.getenv().getOrDefault("PATH", "/usr/bin:/bin"));
    List<String> command =
        switch (isolation) {
          case BUBBLEWRAP -> buildBubblewrapPrefix(files, deferred);
          case UNSHARE -> buildUnsharePrefix(files, deferred, scratchDirectory);
          case NONE -> throw new IOException("an image needs kernel isolation");
        };
    command.addAll(builder.command());
    builder.command(command).directory(image.getRoot().toFile());
  }

  /** Returns where the sandbox finds the elements of the process's {@code classPath}. */
  List<Path> locateClassPath(String classPath) {
    List<Path> paths = new ArrayList<>();
    try {
      for (String element : classPath.split(":", -1)) {
        String path = element.startsWith("/") ? element : getWorkingDirectory() + "/" + element;
        paths.add(Path.of(image.getRoot() + resolveLinks(path)));
      }
    } catch (IOException e) {
      // The class loader skips such an element too.
    }
    return paths;
  }

  private Map<String, Path> listFiles(Map<String, Path> sharedFiles, Path scratchDirectory)
      throws IOException {
    Map<String, Path> files = new LinkedHashMap<>(sharedFiles);
    if (Files.exists(Path.of("/etc/hosts"))) {
      files.put("/etc/hosts", Path.of("/etc/hosts"));
    }
    for (Map.Entry<String, String> text : settings.files().entrySet()) {
      files.put(
          text.getKey(),
          writeFile(text.getValue().getBytes(StandardCharsets.UTF_8), scratchDirectory));
    }
    for (Map.Entry<String, String> encoded : settings.binaryFiles().entrySet()) {
      files.put(
          encoded.getKey(),
          writeFile(Base64.getDecoder().decode(encoded.getValue()), scratchDirectory));
    }
    return files;
  }

  /** An entry has no file modes, and any of its files may be a script. */
  private static Path writeFile(byte[] content, Path scratchDirectory) throws IOException {
    Path file = scratchDirectory.resolve("file-" + Hashing.hashBytes(content));
    if (!Files.exists(file)) {
      Files.setPosixFilePermissions(
          Files.write(file, content), PosixFilePermissions.fromString("rwx------"));
    }
    return file;
  }

  /** A directory precedes those inside it. */
  private SortedSet<String> listVolumes() throws IOException {
    SortedSet<String> paths = new TreeSet<>();
    for (String volume : settings.volumes()) {
      paths.add(resolveLinks(volume));
    }
    return paths;
  }

  private List<String> buildBubblewrapPrefix(Map<String, Path> files, Map<String, String> variables)
      throws IOException {
    List<String> arguments = new ArrayList<>();
    Collections.addAll(arguments, "bwrap", "--unshare-user", "--cap-drop", "ALL");
    Collections.addAll(
        arguments, "--overlay-src", image.getRoot().toString(), "--tmp-overlay", "/");
    Collections.addAll(arguments, "--dev-bind", "/dev", "/dev", "--bind", "/proc", "/proc");
    listVolumes().forEach(path -> Collections.addAll(arguments, "--tmpfs", path));
    Collections.addAll(arguments, "--dir", resolveLinks("/tmp"));
    Collections.addAll(arguments, "--dir", getWorkingDirectory(), "--chdir", getWorkingDirectory());
    files.forEach(
        (path, file) -> Collections.addAll(arguments, "--ro-bind", file.toString(), path));
    variables.forEach((name, value) -> Collections.addAll(arguments, "--setenv", name, value));
    arguments.add("--");
    return arguments;
  }

  /** Bash, unlike dash, passes on variables whose names hold dots. */
  private List<String> buildUnsharePrefix(
      Map<String, Path> files, Map<String, String> variables, Path scratchDirectory)
      throws IOException {
    List<String> arguments = new ArrayList<>();
    Collections.addAll(arguments, "unshare", "--map-root-user", "--mount", "bash", "--norc", "-pc");
    try (InputStream script =
        Objects.requireNonNull(Container.class.getResourceAsStream("enter-container.sh"))) {
      arguments.add(new String(script.readAllBytes(), StandardCharsets.UTF_8));
    }
    arguments.add("enter-container");
    arguments.add(Files.createDirectories(scratchDirectory.resolve("container")).toString());
    arguments.add(Files.getAttribute(Path.of("/proc/self"), "unix:uid").toString());
    arguments.add(Files.getAttribute(Path.of("/proc/self"), "unix:gid").toString());
    Collections.addAll(arguments, resolveLinks("/tmp"), getWorkingDirectory());
    listVolumes().forEach(path -> Collections.addAll(arguments, "volume", "tmpfs", path));
    files.forEach((path, file) -> Collections.addAll(arguments, "file", file.toString(), path));
    variables.forEach((name, value) -> Collections.addAll(arguments, "variable", name, value));
    arguments.add("--");
    return arguments;
  }

  private String getWorkingDirectory() throws IOException {
    return resolveLinks(
        Objects.requireNonNullElse(settings.workingDirectory(), image.workingDirectory()));
  }

  /** A volume hides the image's links inside it. */
  private String resolveFile(String path) throws IOException {
    for (String volume : new TreeSet<>(settings.volumes())) {
      if (path.startsWith(volume + "/")) {
        return resolveLinks(volume) + path.substring(volume.length());
      }
    }
    return resolveLinks(path);
  }

  /** Mount points are created from outside, where an absolute link would lead elsewhere. */
  private String resolveLinks(String path) throws IOException {
    Deque<String> remaining = new ArrayDeque<>(List.of(path.split("/", -1)));
    Path resolved = Path.of("/");
    for (int linkCount = 0; !remaining.isEmpty(); ) {
      Path next = resolved.resolve(remaining.removeFirst()).normalize();
      Path file = Path.of(image.getRoot() + next.toString());
      if (!Files.isSymbolicLink(file)) {
        resolved = next;
      } else if (++linkCount > MAX_LINK_COUNT) {
        throw new IOException(path + " leads into a cycle of links in the image");
      } else {
        Path target = Files.readSymbolicLink(file);
        for (int index = target.getNameCount() - 1; index >= 0; index--) {
          remaining.addFirst(target.getName(index).toString());
        }
        resolved = target.isAbsolute() ? Path.of("/") : resolved;
      }
    }
    return resolved.toString();
  }
}
