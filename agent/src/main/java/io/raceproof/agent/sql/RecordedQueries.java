package io.raceproof.agent.sql;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Operation;
import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.StatementModel;
import io.raceproof.stores.sql.model.UnmatchedValues;
import java.util.ArrayList;
import java.util.List;

/** Interprets encoded SQL operations without waiting for the parser. */
public final class RecordedQueries {
  private static final StatementModel UNPARSED =
      StatementModel.ofKind(StatementModel.Kind.UNPARSED);

  private RecordedQueries() {}

  /** See {@link UnmatchedValues}. All values of a statement that has no model are unmatched. */
  public static List<Bytes> listUnmatchedValues(Operation operation) {
    List<SqlStatement> statements = SqlRequest.fromBytes(operation.request()).statements();
    List<SqlResult> results = SqlResult.decodeAll(operation.response());
    List<Bytes> values = new ArrayList<>();
    for (int index = 0; index < statements.size(); index++) {
      SqlStatement statement = statements.get(index);
      Execution query =
          new Execution(
              statement,
              SharedTemplates.MODELS.getModel(statement.template()).getNow(UNPARSED),
              index < results.size() ? results.get(index) : SqlResult.ofUpdateCount(0));
      UnmatchedValues.listValues(query).forEach(value -> values.add(Bytes.ofUtf8(value.text())));
    }
    return values;
  }
}
