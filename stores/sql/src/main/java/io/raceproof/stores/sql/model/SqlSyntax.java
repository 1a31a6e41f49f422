package io.raceproof.stores.sql.model;

import java.util.regex.Pattern;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.CCJSqlParserUtil;
import net.sf.jsqlparser.parser.Node;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.statement.Statement;

/** Rewrites a template into the syntax that JSqlParser accepts, and parses it. */
final class SqlSyntax {
  /** JSqlParser's complex mode takes time exponential in the nesting depth. */
  private static final int MAX_COMPLEX_NESTING_DEPTH = 6;

  private static final int MAX_NESTING_DEPTH = 24;

  /** A name that only JSqlParser reserves, where it is no type, function or keyword. */
  private static final Pattern RESERVED_NAME =
      Pattern.compile(
          """
          (?ix) (?<![\\w$"`@] | ::) (?<! \\bas\\x20 | \\bfor\\x20 | \\bno\\x20 | duplicate\\x20 | [?')]\\x20)
          (absent | blob | bool | csv | current | enum | errors | excludes | extend | fbv | final | import
            | includes | key | minus | nocycle | number | output | pivot | preferring | prewhere | prior
            | returns | sample | script | semi | settings | statement | unpivot | uuid | verify
            | (?<!extract\\() year)
          (?![\\w$] | \\x20row\\b) ((?<=into\\x20\\w{1,10}) | (?!\\x20?[(']))
          """);

  /** A column's alias in the source row of Hibernate's MERGE, which may be a reserved name. */
  private static final Pattern SOURCE_ALIAS =
      Pattern.compile("(?<=\\)) (\\w+)(?=, cast\\(|\\) as s on )");

  record SyntaxTree(Statement statement, Node root) {}

  private SqlSyntax() {}

  /** In the result, each literal holds the index of its slot, from {@code firstSlotIndex}. */
  static Statement parseTemplate(String template, int firstSlotIndex) throws ParseException {
    return parseTree(template, firstSlotIndex).statement();
  }

  /** As {@link #parseTemplate}, with the parser's nodes, which cover every clause. */
  static SyntaxTree parseTree(String template, int firstSlotIndex) throws ParseException {
    String text =
        template.startsWith("merge ")
            ? SOURCE_ALIAS.matcher(template).replaceAll(" \"$1\"")
            : template;
    String sql =
        numberSlots(RESERVED_NAME.matcher(text).replaceAll("\"$1\""), firstSlotIndex)
            .replaceFirst("(?i)^replace ", "insert ")
            .replaceFirst("(?i) lock in share mode", " for share")
            .replaceFirst("(?i) ?(\\( ?\\) )?values ?\\( ?\\)$", " default values")
            .replaceAll("(?i)(where|and|or|=) binary ", "$1 ");
    int depth = CCJSqlParserUtil.getNestingDepth(sql);
    if (depth > MAX_NESTING_DEPTH) {
      throw new ParseException("nesting depth " + depth + " exceeds " + MAX_NESTING_DEPTH);
    }
    try {
      return runParser(sql, false);
    } catch (ParseException e) {
      if (depth > MAX_COMPLEX_NESTING_DEPTH) {
        throw e;
      }
      return runParser(sql, true);
    }
  }

  private static SyntaxTree runParser(String sql, boolean allowComplexParsing)
      throws ParseException {
    CCJSqlParser parser =
        CCJSqlParserUtil.newParser(sql).withAllowComplexParsing(allowComplexParsing);
    return new SyntaxTree(parser.Statement(), parser.getASTRoot());
  }

  private static String numberSlots(String template, int firstSlotIndex) {
    StringBuilder sql = new StringBuilder();
    int slotIndex = firstSlotIndex;
    for (int index = 0; index < template.length(); index++) {
      char character = template.charAt(index);
      if (character == '?') {
        sql.append(' ').append(slotIndex++).append(' ');
      } else {
        sql.append(character);
      }
    }
    return sql.toString();
  }
}
