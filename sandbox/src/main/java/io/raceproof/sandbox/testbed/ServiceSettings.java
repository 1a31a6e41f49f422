package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.config.ServiceEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The settings of a catalog entry: its environment variables, and the options of its command that
 * have the form {@code -Dname=value} or {@code --name=value}. An option's name includes its prefix.
 */
final class ServiceSettings {
  private static final Pattern OPTION = Pattern.compile("((?:-D|--)[\\w.-]+)=(.*)");

  private ServiceSettings() {}

  static Map<String, String> listSettings(ServiceEntry entry) {
    Map<String, String> settings = new HashMap<>(entry.env());
    entry.command().stream()
        .map(OPTION::matcher)
        .filter(Matcher::matches)
        .forEach(option -> settings.put(option.group(1), option.group(2)));
    return settings;
  }

  /** The entry loses its {@code port} if one of {@code overrides} replaces that number. */
  static ServiceEntry overrideSettings(ServiceEntry entry, Map<String, String> overrides) {
    Map<String, String> environment = new HashMap<>(entry.env());
    environment.putAll(overrides);
    environment.keySet().removeIf(name -> name.startsWith("-"));
    List<String> command =
        entry.command().stream()
            .map(
                argument -> {
                  Matcher option = OPTION.matcher(argument);
                  return option.matches()
                      ? option.group(1)
                          + "="
                          + overrides.getOrDefault(option.group(1), option.group(2))
                      : argument;
                })
            .toList();
    boolean changesPort =
        overrides.keySet().stream()
            .map(listSettings(entry)::get)
            .anyMatch(String.valueOf(entry.port())::equals);
    return entry.withSettings(command, environment, changesPort ? null : entry.port());
  }
}
