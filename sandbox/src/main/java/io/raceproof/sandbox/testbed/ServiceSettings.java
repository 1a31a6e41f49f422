package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.config.ServiceEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The settings of a catalog entry: its environment variables, and the options in those or in its
 * command that have the form {@code -Dname=value} or {@code --name=value}. An option's name
 * includes its prefix.
 */
final class ServiceSettings {
  private static final Pattern OPTION = Pattern.compile("((?:-D|--)[\\w.-]+)=(.*)");

  /** An option in a variable such as {@code JAVA_TOOL_OPTIONS}, or in a shell's command line. */
  private static final Pattern EMBEDDED_OPTION =
      Pattern.compile("(?<!\\S)((?:-D|--)[\\w.-]+)=([^\\s\"'$]+)(?!\\S)");

  private ServiceSettings() {}

  static Map<String, String> listSettings(ServiceEntry entry) {
    Map<String, String> settings = new HashMap<>(entry.env());
    Stream.concat(
            entry.env().values().stream().map(EMBEDDED_OPTION::matcher),
            entry.command().stream().map(ServiceSettings::matchOptions))
        .flatMap(Matcher::results)
        .forEach(option -> settings.put(option.group(1), option.group(2)));
    return settings;
  }

  private static Matcher matchOptions(String argument) {
    return (OPTION.matcher(argument).matches() ? OPTION : EMBEDDED_OPTION).matcher(argument);
  }

  private static String overrideOptions(Matcher options, Map<String, String> overrides) {
    return options.replaceAll(
        option ->
            Matcher.quoteReplacement(
                option.group(1) + "=" + overrides.getOrDefault(option.group(1), option.group(2))));
  }

  /** The entry loses its {@code port} if one of {@code overrides} replaces that number. */
  static ServiceEntry overrideSettings(ServiceEntry entry, Map<String, String> overrides) {
    Map<String, String> environment = new HashMap<>(entry.env());
    environment.putAll(overrides);
    environment.keySet().removeIf(name -> name.startsWith("-"));
    environment.replaceAll(
        (name, value) -> overrideOptions(EMBEDDED_OPTION.matcher(value), overrides));
    List<String> command =
        entry.command().stream()
            .map(argument -> overrideOptions(matchOptions(argument), overrides))
            .toList();
    boolean changesPort =
        overrides.keySet().stream()
            .map(listSettings(entry)::get)
            .anyMatch(String.valueOf(entry.port())::equals);
    return entry.withSettings(command, environment, changesPort ? null : entry.port());
  }
}
