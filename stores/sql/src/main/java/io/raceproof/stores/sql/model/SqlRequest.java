package io.raceproof.stores.sql.model;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The request of a SQL operation. Its response holds one {@link SqlResult} for each statement.
 *
 * @param statements one statement or a batch; at the end of a transaction, the writes that it made
 */
public record SqlRequest(Kind kind, List<SqlStatement> statements) {
  private static final String FORMAT_VERSION = "sql1";

  public static SqlRequest fromBytes(Bytes bytes) {
    LineReader reader = new LineReader(bytes.toUtf8());
    List<String> header = reader.readFields(2);
    if (!header.get(0).equals(FORMAT_VERSION)) {
      throw new FormatException("unsupported SQL request format " + header.get(0));
    }
    List<SqlStatement> statements = new ArrayList<>();
    while (reader.hasLine()) {
      statements.add(new SqlStatement(reader.readFields(1).get(0), reader.readValues()));
    }
    return new SqlRequest(Kind.valueOf(header.get(1)), statements);
  }

  public Bytes toBytes() {
    LineWriter writer = new LineWriter().writeFields(FORMAT_VERSION, kind);
    statements.forEach(
        statement -> writer.writeFields(statement.template()).writeValues(statement.values()));
    return writer.toBytes();
  }

  @Override
  public String toString() {
    String text = statements.stream().map(SqlStatement::toString).collect(Collectors.joining("; "));
    return kind.executesStatements() ? text : kind + (text.isEmpty() ? "" : " (" + text + ")");
  }

  /** Stored by name. */
  public enum Kind {
    AUTOCOMMIT,
    /** Executes inside a transaction, so that writes have no effect yet. */
    EXECUTE,
    COMMIT,
    /** Undoes a transaction, or its part after a savepoint. */
    ROLLBACK;

    public boolean executesStatements() {
      return this == AUTOCOMMIT || this == EXECUTE;
    }
  }
}
