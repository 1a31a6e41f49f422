package io.raceproof.stores.sql.model;

import io.raceproof.protocol.event.AccessType;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the tables that the text of a statement without a model names as written. */
final class UnparsedTargets {
  private static final String TABLE = "(?:only\\ )? (?:[\\w$\"`]+\\.)? ([\\w$\"`]+)";

  private static final Pattern TARGET =
      Pattern.compile(
          """
          (?ix) \\b (?: (?:insert|replace|merge) (?:\\ ignore)? \\ into | delete\\ from
            | (?<!for\\ |key\\ |do\\ |then\\ |on\\ ) update | (?<=^update\\ .{1,200}) join
            | refresh\\ materialized\\ view (?:\\ concurrently)? ) \\x20
          """
              + TABLE);

  /** The keywords before a list of tables that lose all rows, or those of a partition. */
  private static final Pattern CLEARING_PREFIX =
      Pattern.compile(
          """
          (?ix) \\b (?: truncate (?:\\ table)? | (?:drop | rename | create\\ or\\ replace) \\ table
            | alter\\ table (?=\\ .*\\ (?: rename\\ (?:to|as) | (?:truncate|drop|detach|exchange)\\ partition ) \\b) )
          (?:\\ if\\ exists)? (?=\\x20[^(])
          """);

  private static final Pattern LISTED_TABLE =
      Pattern.compile(
          "(?ix) (?: ^\\x20 | ,\\x20? | \\ (?:to|rename\\ as|with\\ table)\\x20 )" + TABLE);

  private UnparsedTargets() {}

  /** A table that is emptied, dropped or replaced has a deletion, and any other an append. */
  static Map<String, AccessType> collectWrites(SqlStatement statement) {
    Map<String, AccessType> typesByTable = new LinkedHashMap<>();
    TARGET
        .matcher(statement.template())
        .results()
        .forEach(
            match ->
                typesByTable.put(Expressions.normalizeName(match.group(1)), AccessType.APPEND));
    for (String part : statement.template().split("; ?", -1)) {
      Matcher prefix = CLEARING_PREFIX.matcher(part);
      if (prefix.find()) {
        LISTED_TABLE
            .matcher(part.substring(prefix.end()))
            .results()
            .forEach(
                match ->
                    typesByTable.put(Expressions.normalizeName(match.group(1)), AccessType.DELETE));
      }
    }
    return typesByTable;
  }
}
