package io.raceproof.stores.sql.model;

import java.time.Instant;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Makes the clock of a private PostgreSQL settable for one session. The server has no such setting,
 * so a sandbox's agent replaces each clock function of a statement with an expression that prefers
 * a custom one. Defaults, views and routines keep the real clock.
 */
public final class PostgresClock {
  private static final String SETTING = "raceproof.now";
  private static final Set<String> DATA_KEYWORDS =
      Set.of("select", "insert", "update", "delete", "merge", "with");

  /** A label, a column of a table and a JDBC escape can have a function's name. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?i)(?<!\\.|\\b(?:as|fn)\\s{1,8})(?:(?:pg_catalog\\.)?(?<function>now|(?:clock|statement|transaction)_timestamp)\\s*+\\(\\s*+\\)"
              + "|(?<keyword>current_timestamp|localtimestamp|current_date)(?![\\w$])(?<precision>\\s*+\\(\\s*+\\d\\s*+\\))?)|;|"
              + SqlTemplate.POSTGRESQL_TOKEN.pattern(),
          Pattern.DOTALL);

  private PostgresClock() {}

  /**
   * Returns the statement that sets a session's clock to {@code time}, or to the real one if that
   * is null.
   */
  public static String formatSetting(@Nullable Instant time) {
    return "SET " + SETTING + " = '" + (time == null ? "" : time) + "'";
  }

  public static boolean readsClock(String sql) {
    return !replaceFunctions(sql).equals(sql);
  }

  /** Whether the stored code {@code body} names a clock function outside its texts and comments. */
  public static boolean namesFunction(String body) {
    Matcher token = TOKEN.matcher(body);
    while (token.find()) {
      if (token.group("function") != null || token.group("keyword") != null) {
        return true;
      }
    }
    return false;
  }

  /** Leaves definitions as they are, because a default or an index cannot hold a subquery. */
  public static String replaceFunctions(String sql) {
    StringBuilder result = new StringBuilder();
    Matcher token = TOKEN.matcher(sql);
    String firstWord = null;
    while (token.find()) {
      String name =
          token.group("function") == null ? token.group("keyword") : token.group("function");
      if (token.group().equals(";")) {
        firstWord = null;
      } else if (firstWord == null) {
        firstWord = token.group("word");
      } else if (name != null && DATA_KEYWORDS.contains(firstWord.toLowerCase(Locale.ROOT))) {
        token.appendReplacement(
            result,
            Matcher.quoteReplacement(formatExpression(name.toLowerCase(Locale.ROOT), token)));
      }
    }
    return token.appendTail(result).toString();
  }

  /** The subquery keeps the label that the function gives a result column. */
  private static String formatExpression(String name, Matcher token) {
    String type =
        switch (name) {
          case "current_date" -> "date";
          case "localtimestamp" -> "timestamp";
          default -> "timestamptz";
        };
    return "(SELECT coalesce(nullif(current_setting('%s', true), '')::timestamptz::%s%s, %s) AS \"%s\")"
        .formatted(
            SETTING,
            type,
            Objects.requireNonNullElse(token.group("precision"), ""),
            token.group(),
            name);
  }
}
