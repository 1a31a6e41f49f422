package io.raceproof.replay.proof;

import io.raceproof.oracle.outcome.Tokens;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Selects the settings in which a second instance of a service may differ from the catalog's, and
 * gives them other values. A recording does not show which of them differ in production.
 *
 * @param settings the catalog's, by name
 */
record InstanceIdentity(Map<String, String> settings) {
  private static final Pattern INSTANCE_NAME =
      Pattern.compile(
          "((MY|K8S|KUBERNETES|CF|APP|SERVICE)_)?"
              + "(HOSTNAME|DYNO|(HOST|POD|NODE|INSTANCE|REPLICA|WORKER|MACHINE|CONTAINER|TASK)"
              + "_?(NAME|ID|UID|IP|INDEX|ORDINAL))");

  private static final Pattern SHARED_NAME =
      Pattern.compile(
          "(.*_)?(PREFIX|SUFFIX|NAMESPACE|KEY|ENV|ENVIRONMENT|STAGE|PROFILES?_ACTIVE|TENANT"
              + "|(APP|APPLICATION|SERVICE|LOCK)(_NAME)?)");

  private static final Pattern CONNECTION_NAME =
      Pattern.compile(
          ".*_(HOST|PORT)|(.*_)?(USER|USERNAME|PASSWORD|SECRET|SALT|TOKEN|DB|DATABASE|SCHEMA)");

  private static final Pattern IDENTIFIER = Pattern.compile("\\w[\\w.-]*");

  /** Unlike a service's name, an index or an address, {@code shop-0} is in no setting by chance. */
  private static final Pattern DISTINCTIVE_NAME = Pattern.compile("[a-z][\\w.-]*-\\d+");

  /** A platform sets these, so a catalog may well lack them. */
  private static final List<String> PLATFORM_VARIABLES =
      List.of("HOSTNAME", "POD_NAME", "MY_POD_NAME", "INSTANCE_ID");

  private static final String PLATFORM_VALUE = "replica-1";

  /**
   * Returns other values for the settings whose names say that they identify an instance, and for
   * those that contain such an instance's name.
   */
  Map<String, String> varyNamedSettings() {
    Map<String, String> varied = new TreeMap<>();
    PLATFORM_VARIABLES.forEach(name -> varied.put(name, PLATFORM_VALUE));
    settings.forEach(
        (name, value) -> {
          if (INSTANCE_NAME.matcher(normalizeName(name)).matches() && !value.isEmpty()) {
            varied.put(name, varyValue(value));
          }
        });
    for (String name : List.copyOf(varied.keySet())) {
      String instanceName = settings.getOrDefault(name, "");
      if (DISTINCTIVE_NAME.matcher(instanceName).matches()) {
        settings.forEach(
            (other, value) -> {
              if (containsValue(value, instanceName)) {
                varied.putIfAbsent(other, value.replace(instanceName, varyValue(instanceName)));
              }
            });
      }
    }
    return varied;
  }

  /**
   * Returns other values for the settings that appear in {@code newCommands} but not in {@code
   * recordedCommands}, unless their names say that all instances share them.
   */
  Map<String, String> varySentSettings(String newCommands, String recordedCommands) {
    Map<String, String> varied = new TreeMap<>();
    settings.forEach(
        (name, value) -> {
          if (containsValue(newCommands, value)
              && !containsValue(recordedCommands, value)
              && !SHARED_NAME.matcher(normalizeName(name)).matches()) {
            varied.put(name, varyValue(value));
          }
        });
    return varied;
  }

  /** Lists the settings that are single words, and by their names neither shared nor an address. */
  List<String> listPossibleIdentifiers() {
    return settings.entrySet().stream()
        .filter(setting -> IDENTIFIER.matcher(setting.getValue()).matches())
        .map(Map.Entry::getKey)
        .filter(name -> !SHARED_NAME.matcher(normalizeName(name)).matches())
        .filter(name -> !CONNECTION_NAME.matcher(normalizeName(name)).matches())
        .sorted()
        .toList();
  }

  Map<String, String> varySettings(List<String> names) {
    Map<String, String> varied = new TreeMap<>(settings);
    varied.keySet().retainAll(names);
    varied.replaceAll((name, value) -> varyValue(value));
    return varied;
  }

  static boolean containsValue(String commands, String value) {
    return !value.isBlank() && Tokens.matchWords(List.of(value)).matcher(commands).find();
  }

  /** Changes the last character, so that a number, an address or a UUID keeps its format. */
  static String varyValue(String value) {
    char last = value.charAt(value.length() - 1);
    char replacement;
    if (Character.isDigit(last)) {
      replacement = last == '2' ? '3' : '2';
    } else {
      replacement = last == 'a' ? 'b' : 'a';
    }
    return value.substring(0, value.length() - 1) + replacement;
  }

  private static String normalizeName(String name) {
    return name.replaceFirst("^(-D|--)", "").replaceAll("[.-]", "_").toUpperCase(Locale.ROOT);
  }
}
