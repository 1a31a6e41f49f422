package io.raceproof.stores.sql.model;

import java.util.List;
import java.util.regex.Pattern;

/** Finds the tables that the text of a statement without a model names as written. */
final class UnparsedTargets {
  private static final Pattern TARGET =
      Pattern.compile(
          """
          (?ix) \\b (?: (?:insert|replace|merge) (?:\\ ignore)? \\ into | delete\\ from
            | (?<!for\\ |key\\ |do\\ |then\\ |on\\ ) update | (?<=^update\\ .{1,200}) join | truncate (?:\\ table)?
            | refresh\\ materialized\\ view (?:\\ concurrently)? )
          \\ (?:only\\ )? (?:[\\w$"`]+\\.)? ([\\w$"`]+)
          """);

  private UnparsedTargets() {}

  static List<String> listTables(String template) {
    return TARGET
        .matcher(template)
        .results()
        .map(match -> Expressions.normalizeName(match.group(1)))
        .distinct()
        .toList();
  }
}
