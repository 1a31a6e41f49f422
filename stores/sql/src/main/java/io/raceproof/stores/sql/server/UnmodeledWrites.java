package io.raceproof.stores.sql.server;

import io.raceproof.protocol.event.Operation;
import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.SchemaConstraints;
import io.raceproof.stores.sql.model.SqlSession;
import io.raceproof.stores.sql.model.StatementModel;
import java.util.List;
import java.util.regex.Pattern;

/** Bounds what an unparsed statement, a routine, a trigger or a cascade has written. */
final class UnmodeledWrites {
  private static final Pattern WRITE_KEYWORD =
      Pattern.compile(
          "(?i)(?<!for |for no key )\\b(insert|update|delete|merge|replace|truncate|copy|load) ");

  private UnmodeledWrites() {}

  /**
   * Whether {@code write} may have changed rows of {@code table} that its accesses omit. Code in
   * the server may write any table, so it counts only if one of {@code queries} locks its rows, and
   * so would have made that code wait.
   */
  static boolean mayChangeTable(Operation write, String table, List<Execution> queries) {
    SchemaConstraints constraints = SqlSession.fromBytes(write.seedHints()).constraints();
    if (constraints == null
        || !constraints.byTable().containsKey(Operation.UNMODELED_WRITES_HINT)) {
      return false;
    }
    Pattern tableName = Pattern.compile("(?i)(?<![\\w$])" + Pattern.quote(table) + "(?![\\w$])");
    return queries.stream()
            .anyMatch(query -> query.model().traits().contains(StatementModel.Trait.LOCKING))
        || BoundStatement.decodeExecutions(write).stream()
            .filter(change -> change.model().kind() == StatementModel.Kind.UNPARSED)
            .map(change -> change.statement().template())
            .anyMatch(text -> WRITE_KEYWORD.matcher(text).find() && tableName.matcher(text).find());
  }
}
