package io.raceproof.agent;

import java.io.IOException;
import java.nio.file.Files;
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
    return !"false".equalsIgnoreCase(getOption("redis.preimages"));
  }

  static boolean areCallPathsEnabled() {
    return !"false".equalsIgnoreCase(getOption("call.paths"));
  }

  static List<String> getRedactedFields() {
    return getList("redact.fields");
  }

  private static String readHostName() {
    try {
      return Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).get(0);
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
