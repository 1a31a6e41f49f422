package io.raceproof.agent.hook.jdbc;

import io.raceproof.stores.sql.model.SqlDialect;
import io.raceproof.stores.sql.model.SqlRequest.Kind;
import io.raceproof.stores.sql.model.SqlStatement;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Recognizes statements that begin or end a transaction, other than a lone COMMIT or ROLLBACK. */
final class TransactionSyntax {
  private static final Pattern START =
      Pattern.compile(
          "(?i)begin( (work|transaction|isolation|read)\\b.*)?|start transaction.*|(commit|rollback).* and chain");
  private static final Pattern END =
      Pattern.compile(
          "(?i)(commit|end|(?<rollback>rollback|abort))( work| transaction)?( and( no)? chain)?(( no)? release)?");
  private static final Pattern MYSQL_IMPLICIT_COMMIT =
      Pattern.compile(
          "(?i)(?!\\w+( or replace)? temporary )(begin|start|create|alter|drop|rename|truncate|lock|grant|revoke|flush|optimize|repair|analyze table)\\b.*");
  private static final Pattern UNLOCK = Pattern.compile("(?i)unlock tables?");
  private static final Pattern AUTOCOMMIT =
      Pattern.compile(
          "(?i)(?:^set |, ?)(?:session |local |@@(?:session\\.|local\\.)?)?autocommit ?:?= ?'?(\\?|\\w+)");
  private static final Pattern ENABLED = Pattern.compile("(?i)1|on|true|default");

  private TransactionSyntax() {}

  static boolean beginsTransaction(String template) {
    return START.matcher(template).matches();
  }

  /**
   * Returns how {@code template} ends an open transaction. One that is {@code explicitlyBegun}
   * holds no table locks, so UNLOCK TABLES leaves it open.
   */
  static Optional<Kind> findEnd(String template, SqlDialect dialect, boolean explicitlyBegun) {
    Matcher end = END.matcher(template);
    if (end.matches()) {
      return Optional.of(end.group("rollback") == null ? Kind.COMMIT : Kind.ROLLBACK);
    }
    return dialect == SqlDialect.MYSQL
            && (MYSQL_IMPLICIT_COMMIT.matcher(template).matches()
                || (!explicitlyBegun && UNLOCK.matcher(template).matches()))
        ? Optional.of(Kind.COMMIT)
        : Optional.empty();
  }

  /** Returns the value that {@code statement} gives MySQL's variable {@code autocommit}. */
  static Optional<Boolean> findAutoCommit(SqlStatement statement) {
    Matcher assignment = AUTOCOMMIT.matcher(statement.template());
    if (!assignment.find()) {
      return Optional.empty();
    }
    int slotIndex =
        statement.template().substring(0, assignment.start(1)).split("\\?", -1).length - 1;
    String value =
        assignment.group(1).equals("?")
            ? statement.getValue(slotIndex).text()
            : assignment.group(1);
    return Optional.of(ENABLED.matcher(value).matches());
  }
}
