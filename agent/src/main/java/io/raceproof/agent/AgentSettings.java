package io.raceproof.agent;

import io.raceproof.agent.util.AgentLog;
import io.raceproof.protocol.image.BuildId;
import io.raceproof.protocol.io.StreamFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The agent's options. The option {@code a.b} is the system property {@code raceproof.a.b} or,
 * failing that, the environment variable {@code RACEPROOF_A_B}.
 */
public final class AgentSettings {
  private AgentSettings() {}

  static @Nullable String getService() {
    String service = getOption("service");
    return service == null ? readSetting("otel.service.name") : service;
  }

  /** The default differs between two live processes of one host, and repeats in a container. */
  static String getInstanceId() {
    String instanceId = getOption("instance");
    return instanceId == null ? readHostName() + "/" + ProcessHandle.current().pid() : instanceId;
  }

  /** Returns the tag or digest of this process's image, or an empty string. */
  static String getImageQualifier() {
    return BuildId.findQualifier(Objects.requireNonNullElse(getOption("image"), ""));
  }

  public static List<String> getCollectors() {
    return getList("collectors");
  }

  public static @Nullable Path getCredentialsDirectory() {
    return getPath("credentials");
  }

  public static @Nullable Path getKillSwitchFile() {
    return getPath("kill.switch");
  }

  public static boolean arePreImagesEnabled() {
    return isEnabled("redis.preimages");
  }

  static boolean areCallPathsEnabled() {
    return isEnabled("call.paths");
  }

  public static List<String> getIgnoredLibraries() {
    return getList("ignore.libraries");
  }

  static List<String> getRedactedFields() {
    return getList("redact.fields");
  }

  /** Prints a line for each switch that is neither true nor false, and so keeps its default. */
  static void checkSwitches() {
    for (String name : List.of("redis.preimages", "call.paths")) {
      String value = getOption(name);
      if (value != null && !value.equalsIgnoreCase("true") && !value.equalsIgnoreCase("false")) {
        AgentLog.logWarning(
            "ignoring raceproof." + name + "=" + value + ": expected true or false");
      }
    }
  }

  private static boolean isEnabled(String name) {
    return !"false".equalsIgnoreCase(getOption(name));
  }

  private static String readHostName() {
    try {
      return StreamFiles.readText(Path.of("/proc/sys/kernel/hostname")).strip();
    } catch (IOException notLinux) {
      return Objects.requireNonNullElse(System.getenv("HOSTNAME"), "host-" + System.nanoTime());
    }
  }

  private static @Nullable Path getPath(String name) {
    String value = getOption(name);
    return value == null ? null : Path.of(value);
  }

  private static List<String> getList(String name) {
    List<String> elements = new ArrayList<>();
    for (String element : Objects.requireNonNullElse(getOption(name), "").split(",", -1)) {
      if (!element.isBlank()) {
        elements.add(element.strip());
      }
    }
    return elements;
  }

  private static @Nullable String getOption(String name) {
    return readSetting("raceproof." + name);
  }

  private static @Nullable String readSetting(String property) {
    String variable = property.toUpperCase(Locale.ROOT).replace('.', '_');
    String value = System.getProperty(property, System.getenv(variable));
    return value == null || value.isBlank() ? null : value.strip();
  }
}
