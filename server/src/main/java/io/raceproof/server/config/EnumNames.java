package io.raceproof.server.config;

import io.raceproof.protocol.json.Json;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Parses the JSON names of enum constants, in any letter case. */
public final class EnumNames {
  private EnumNames() {}

  public static <E extends Enum<E>> Optional<E> findConstant(Class<E> type, String name) {
    return Stream.of(type.getEnumConstants())
        .filter(constant -> constant.name().equalsIgnoreCase(name.strip()))
        .findFirst();
  }

  /**
   * Throws an {@link IllegalArgumentException} that names {@code parameter} and the valid names.
   */
  public static <E extends Enum<E>> E parseConstant(Class<E> type, String parameter, String name) {
    return findConstant(type, name)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "unknown "
                        + parameter
                        + " '"
                        + name
                        + "'; expected one of "
                        + listNames(type)));
  }

  static String listNames(Class<? extends Enum<?>> type) {
    return Stream.of(type.getEnumConstants())
        .map(Json::formatEnum)
        .collect(Collectors.joining(", "));
  }
}
