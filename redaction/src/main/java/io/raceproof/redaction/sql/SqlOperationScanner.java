package io.raceproof.redaction.sql;

import io.raceproof.protocol.event.Operation;
import io.raceproof.redaction.Redactor;
import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.StatementCache;
import java.util.List;

/** Passes an encoded SQL operation through the hook's redaction, outside any service. */
public final class SqlOperationScanner {
  private static final StatementCache MODELS = new StatementCache(Runnable::run, 3 << 20);
  private static final SqlResult NO_RESULT = SqlResult.ofUpdateCount(0);

  private SqlOperationScanner() {}

  /** Only the listener of {@code redactor} receives a result. */
  public static void scanOperation(Redactor redactor, Operation operation) {
    SqlRedaction redaction = new SqlRedaction(redactor, schema -> SchemaNames.UNKNOWN);
    List<SqlStatement> statements = SqlRequest.fromBytes(operation.request()).statements();
    List<SqlResult> results = SqlResult.decodeAll(operation.response());
    for (int index = 0; index < statements.size(); index++) {
      SqlStatement statement = statements.get(index);
      redaction.redactExecution(
          new Execution(
              statement,
              MODELS.getModel(statement.template()).join(),
              index < results.size() ? results.get(index) : NO_RESULT));
    }
  }
}
