package io.raceproof.faulttest.cluster;

import io.raceproof.server.local.Installation;
import java.io.IOException;
import java.nio.file.Path;

/** A built checkout or an unpacked archive of Raceproof, used only through its script. */
public record Release(Path root) {
  public static Release getCurrent() {
    return new Release(Installation.getCurrent().root());
  }

  public Path getScript() {
    return root.resolve("bin/raceproof");
  }

  public boolean hasCommand(String name) throws IOException {
    return Commands.runProgram(getScript(), "--help")
        .lines()
        .anyMatch(line -> line.strip().startsWith(name + " "));
  }

  public String findAgentJar() throws IOException {
    // The JVM may warn first, as when another PID namespace uses the same file in /tmp.
    String output = Commands.runProgram(getScript(), "agent-path");
    return output.substring(output.lastIndexOf('\n') + 1);
  }
}
