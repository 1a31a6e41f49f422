package io.raceproof.agent.hook.jdbc;

import io.raceproof.agent.context.ContentSource;
import io.raceproof.agent.context.EventContent;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.redaction.Redactor;
import io.raceproof.redaction.sql.SqlRedaction;
import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.SchemaConstraints;
import io.raceproof.stores.sql.model.SqlClassifier;
import io.raceproof.stores.sql.model.SqlDialect;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlRequest;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlSession;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.SqlValue;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statements and results of one command, which are redacted and classified off the request's
 * thread.
 */
record SqlContent(
    Header header, SqlClassifier classifier, List<Execution> executions, Completion completion)
    implements ContentSource {
  private static final long BYTES_PER_VALUE = 80;
  private static final long BYTES_PER_EXECUTION = 256;

  @Override
  public EventContent createContent(Redactor redactor) {
    SqlRedaction redaction = new SqlRedaction(redactor, header.tables.catalog());
    List<Execution> redacted = new ArrayList<>(executions.size());
    List<SqlStatement> statements = new ArrayList<>(executions.size());
    List<SqlResult> results = new ArrayList<>(executions.size());
    for (Execution original : executions) {
      Execution execution = redaction.redactExecution(original);
      redacted.add(header.tables.nameInsertedColumns(execution));
      statements.add(execution.statement());
      results.add(execution.result());
    }
    Bytes response = completion == Completion.REPLIED ? SqlResult.encodeAll(results) : Bytes.EMPTY;
    Operation operation =
        header.createOperation(statements, response, completion, awaitConstraints());
    if (completion == Completion.REPLIED && header.kind.executesStatements()) {
      UnwatchedRows.countStatements(redacted, header.tables);
    }
    List<Access> accesses =
        completion == Completion.PENDING
            ? classifier.predictAccesses(header.kind, redacted)
            : classifier.classifyRequest(
                header.getEffectiveKind(), redacted, SqlCommand::countUnwatched);
    if (completion == Completion.REPLIED && header.kind.executesStatements()) {
      // A proof then knows a job with such a write as a possible repair.
      accesses =
          Stream.concat(accesses.stream(), classifier.listUnparsedWrites(redacted).stream())
              .distinct()
              .toList();
    }
    return new EventContent(
        operation,
        TableAliases.resolveAccesses(accesses, redacted, header.identity, header.tables.links()),
        List.of());
  }

  private @Nullable SchemaConstraints awaitConstraints() {
    SchemaConstraints constraints =
        completion == Completion.PENDING ? null : header.tables.awaitConstraints();
    if (constraints != null) {
      for (Execution execution : executions) {
        if (UnwatchedRows.hasUnmodeledWrites(execution, header.tables, constraints)) {
          return constraints.withUnmodeledWrites();
        }
      }
    }
    return constraints;
  }

  @Override
  public long estimateBytes() {
    long total = 0;
    for (Execution execution : executions) {
      total += estimateBytes(execution);
    }
    return total;
  }

  @Override
  public boolean isStoreUnknown() {
    return header.storeUnknown;
  }

  static long estimateBytes(Execution execution) {
    long total = BYTES_PER_EXECUTION + estimateBytes(execution.statement());
    for (List<SqlValue> row : execution.result().rows()) {
      total += estimateValueBytes(row);
    }
    return total;
  }

  static long estimateBytes(SqlStatement statement) {
    return statement.template().length() + estimateValueBytes(statement.values());
  }

  SqlContent withOutcome(List<Execution> actual, Completion outcome) {
    return new SqlContent(header, classifier, actual, outcome);
  }

  long[] hashKeys(Redactor redactor) {
    return createContent(redactor).accesses().stream()
        .mapToLong(access -> access.resource().hashKey())
        .toArray();
  }

  private static long estimateValueBytes(List<SqlValue> values) {
    long total = 0;
    for (SqlValue value : values) {
      total += BYTES_PER_VALUE + value.text().length();
    }
    return total;
  }

  /** Where, and in which transaction, a command executes. */
  record Header(
      SqlIdentity identity,
      SqlSession session,
      SqlRequest.Kind kind,
      WrittenTables tables,
      boolean storeUnknown) {
    /** A write to a table without transactions takes effect at once. */
    SqlRequest.Kind getEffectiveKind() {
      SchemaConstraints constraints =
          kind == SqlRequest.Kind.EXECUTE && identity.dialect() == SqlDialect.MYSQL
              ? tables.awaitConstraints()
              : null;
      return constraints != null && constraints.hasNonTransactionalTable()
          ? SqlRequest.Kind.AUTOCOMMIT
          : kind;
    }

    Operation createOperation(
        List<SqlStatement> statements,
        Bytes response,
        Completion completion,
        @Nullable SchemaConstraints constraints) {
      return new Operation(
          Protocol.SQL,
          identity.toString(),
          new SqlRequest(kind, statements).toBytes(),
          response,
          completion,
          new SqlSession(
                  session.server(), session.transactionId(), session.snapshotReads(), constraints)
              .toBytes());
    }
  }
}
