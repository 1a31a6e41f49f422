package io.raceproof.protocol.config;

/** A pattern in which {@code *} matches any characters and every other character matches itself. */
public record Glob(String pattern) {
  public boolean matches(String text) {
    String[] literals = pattern.split("\\*", -1);
    if (literals.length == 1) {
      return pattern.equals(text);
    }
    if (!text.startsWith(literals[0])) {
      return false;
    }
    int offset = literals[0].length();
    for (int index = 1; index < literals.length - 1; index++) {
      int matchIndex = text.indexOf(literals[index], offset);
      if (matchIndex < 0) {
        return false;
      }
      offset = matchIndex + literals[index].length();
    }
    String suffix = literals[literals.length - 1];
    return text.length() - suffix.length() >= offset && text.endsWith(suffix);
  }
}
