package io.raceproof.stores.sql.model;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A statement's text with its literals taken out, so that statements that differ only in literals
 * are parsed once, and literals are redacted like parameters.
 *
 * @param text as {@link SqlStatement#template()}
 * @param slots the literals, with {@link SqlValue#UNKNOWN} for each JDBC parameter
 */
public record SqlTemplate(String text, List<SqlValue> slots) {
  private static final String COMMON_TOKENS =
      "|(?<word>[\\p{L}_@][\\p{L}\\d_$]*+)|(?<number>0x\\p{XDigit}++|\\d++(?:\\.\\d++)?(?:[eE][-+]?\\d{1,2})?)|(?<parameter>\\?\\??)";
  private static final String ESCAPED_STRING = "'(?:[^'\\\\]++|\\\\.|'')*+'";
  static final Pattern POSTGRESQL_TOKEN =
      Pattern.compile(
          "(?<space>(?:\\s++|--[^\\n]*+|/\\*.*?\\*/)++)|(?<name>\"[^\"]*+\")"
              + "|(?<string>[eE]"
              + ESCAPED_STRING
              + "|'(?:[^']++|'')*+'|(?<tag>\\$\\w*+\\$).*?\\k<tag>)"
              + COMMON_TOKENS,
          Pattern.DOTALL);
  private static final Pattern MYSQL_TOKEN =
      Pattern.compile(
          "(?<space>(?:\\s++|(?:--\\s|#)[^\\n]*+|/\\*.*?\\*/)++)|(?<name>`[^`]*+`)"
              + "|(?<string>"
              + ESCAPED_STRING
              + "|"
              + ESCAPED_STRING.replace('\'', '"')
              + ")"
              + COMMON_TOKENS,
          Pattern.DOTALL);
  private static final Pattern BACKSLASH_ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

  public static SqlTemplate of(String sql, SqlDialect dialect) {
    List<SqlValue> slots = new ArrayList<>();
    Matcher token = (dialect == SqlDialect.MYSQL ? MYSQL_TOKEN : POSTGRESQL_TOKEN).matcher(sql);
    String text =
        token
            .replaceAll(unused -> Matcher.quoteReplacement(replaceToken(token, dialect, slots)))
            .strip();
    return new SqlTemplate(
        text.endsWith(";") ? text.substring(0, text.length() - 1).strip() : text,
        List.copyOf(slots));
  }

  /** Fills the parameter slots with {@code parameters}, in order. */
  public SqlStatement bindParameters(List<SqlValue> parameters) {
    Iterator<SqlValue> remaining = parameters.iterator();
    List<SqlValue> values = new ArrayList<>(slots.size());
    for (SqlValue slot : slots) {
      values.add(slot.isKnown() || !remaining.hasNext() ? slot : remaining.next());
    }
    return new SqlStatement(text, values);
  }

  private static String replaceToken(Matcher token, SqlDialect dialect, List<SqlValue> slots) {
    String text = token.group();
    if (token.group("space") != null) {
      return " ";
    }
    if (token.group("string") != null) {
      slots.add(SqlValue.ofText(unquoteString(text, dialect)));
      return "'?'";
    }
    if (token.group("number") != null) {
      slots.add(
          text.startsWith("0x")
              ? new SqlValue(
                  SqlValue.Type.BINARY,
                  "0".repeat(text.length() % 2) + text.substring(2).toLowerCase(Locale.ROOT))
              : SqlValue.ofNumber(new BigDecimal(text)));
      return "?";
    }
    if (text.equals("?")) {
      slots.add(SqlValue.UNKNOWN);
      return text;
    }
    // Every question mark of a template is a slot. `??` is PostgreSQL's JSON containment test.
    return text.equals("??") ? "@>" : text.replace('?', '_');
  }

  private static String unquoteString(String literal, SqlDialect dialect) {
    if (literal.startsWith("$")) {
      int tagLength = literal.indexOf('$', 1) + 1;
      return literal.substring(tagLength, literal.length() - tagLength);
    }
    boolean prefixed = Character.isLetter(literal.charAt(0));
    String quote = literal.substring(literal.length() - 1);
    String content =
        literal.substring(prefixed ? 2 : 1, literal.length() - 1).replace(quote + quote, quote);
    if (!prefixed && dialect == SqlDialect.POSTGRESQL) {
      return content;
    }
    return BACKSLASH_ESCAPE
        .matcher(content)
        .replaceAll(
            escape ->
                switch (escape.group(1)) {
                  case "n" -> "\n";
                  case "r" -> "\r";
                  case "t" -> "\t";
                  default -> "$1";
                });
  }
}
