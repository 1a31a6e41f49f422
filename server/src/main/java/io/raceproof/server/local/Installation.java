package io.raceproof.server.local;

import io.raceproof.protocol.io.JdkTools;
import io.raceproof.server.config.ConfigurationSource;
import io.raceproof.server.config.LocalCatalog;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The files of this installation, which {@code bin/raceproof} names in system properties. */
public record Installation(Path root, Path stateDirectory) {
  static final String MAIN_CLASS = "io.raceproof.server.cli.Main";
  private static final String DEFAULT_STATE_PATH = ".raceproof";

  public static Installation getCurrent() {
    Path root = Path.of(System.getProperty("raceproof.root", "")).toAbsolutePath();
    return new Installation(
        root,
        Path.of(System.getProperty("raceproof.home", root.resolve(DEFAULT_STATE_PATH).toString()))
            .toAbsolutePath());
  }

  public boolean hasDefaultStateDirectory() {
    return stateDirectory.equals(root.resolve(DEFAULT_STATE_PATH));
  }

  public Path getAgentJar() {
    return root.resolve("agent/target/raceproof-agent.jar");
  }

  public LocalCatalog getLocalCatalog() {
    return new LocalCatalog(stateDirectory.resolve("catalog"));
  }

  public StartupCallFiles getStartupCallFiles() {
    return new StartupCallFiles(stateDirectory.resolve("startup-calls"));
  }

  public ConfigurationSource loadConfiguration(@Nullable Path file) {
    return new ConfigurationSource(file, getLocalCatalog());
  }

  /** Returns the JVM argument that stands for the default options of a node. */
  public String getNodeOptionsArgument() {
    return "@" + root.resolve("bin/lib/node-jvm.options");
  }

  /** Returns the command that starts this program in a new JVM, without its arguments. */
  List<String> createJavaCommand(List<String> jvmOptions) {
    List<String> command = new ArrayList<>();
    command.add(JdkTools.getPath("java"));
    command.add(getNodeOptionsArgument());
    command.addAll(jvmOptions);
    String userOptions = System.getenv().getOrDefault("RACEPROOF_JAVA_OPTS", "");
    if (userOptions.matches(".*\\+Use\\w+GC\\b.*")) {
      // The JVM refuses two garbage collectors.
      command.remove("-XX:+UseSerialGC");
    }
    Pattern.compile("\\s+")
        .splitAsStream(userOptions)
        .filter(option -> !option.isEmpty())
        .forEach(command::add);
    command.addAll(List.of("-Draceproof.root=" + root, "-Draceproof.home=" + stateDirectory));
    command.addAll(
        List.of(
            "-cp",
            root + "/server/target/raceproof-server.jar:" + root + "/server/target/lib/*",
            MAIN_CLASS));
    return command;
  }
}
