package io.raceproof.server.local;

import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.io.JdkTools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Recognizes the catalog entries of the bundled demo's fleet, the only services that may run
 * without kernel isolation. The decision depends on the entry alone, so no option extends it to
 * other code.
 */
public record DemoFleet(Installation installation) {
  private static final List<String> JAR_PATHS =
      List.of("fleet/target/raceproof-fleet.jar", "fleet/target/raceproof-fleet-fixed.jar");

  private static final String BIND_HOST_VARIABLE = "WOODVALE_BIND_HOST";
  private static final Set<String> VARIABLES =
      Set.of("WOODVALE_FLEET", "WOODVALE_PROCESS_INDEX", "WOODVALE_PORT", BIND_HOST_VARIABLE);

  /** Options that can name no file, class or command. */
  private static final Pattern JVM_OPTION =
      Pattern.compile(
          "-Xm[sx]\\d+m|-XX:\\+UseSerialGC|-XX:TieredStopAtLevel=\\d"
              + "|-D(java\\.util\\.concurrent|sun\\.net|http)\\.[\\w.]+=(\\d+|true)");

  /** Whether {@code entry} runs the bundled jar on this JDK and on loopback, and no other code. */
  public boolean containsEntry(ServiceEntry entry) {
    List<String> command = entry.command();
    int jarOptionIndex = command.size() - 2;
    return jarOptionIndex > 0
        && isSameFile(command.get(0), Path.of(JdkTools.getPath("java")))
        && command.subList(1, jarOptionIndex).stream().allMatch(JVM_OPTION.asMatchPredicate())
        && command.get(jarOptionIndex).equals("-jar")
        && JAR_PATHS.stream()
            .anyMatch(
                jar ->
                    isSameFile(command.get(jarOptionIndex + 1), installation.root().resolve(jar)))
        && entry.env().keySet().equals(VARIABLES)
        && "127.0.0.1".equals(entry.env().get(BIND_HOST_VARIABLE))
        && entry.databases().isEmpty()
        && entry.image() == null
        && entry.otherBuilds().isEmpty();
  }

  private static boolean isSameFile(String argument, Path expected) {
    try {
      return Path.of(argument).isAbsolute() && Files.isSameFile(Path.of(argument), expected);
    } catch (IOException | InvalidPathException notAFile) {
      return false;
    }
  }
}
