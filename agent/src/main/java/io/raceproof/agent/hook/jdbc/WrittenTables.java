package io.raceproof.agent.hook.jdbc;

import io.raceproof.redaction.sql.SchemaNames;
import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.SchemaConstraints;
import io.raceproof.stores.sql.model.TableScan;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The tables that one command writes. An empty name stands for any table of its schema.
 *
 * @param catalog returns the names of a schema, or of the default one for an empty string
 * @param links returns the links of a schema in the same way
 * @param commandMillis when the command was issued, by {@link CatalogReader#readClockMillis}
 */
record WrittenTables(
    Map<String, ConstraintMonitor> monitorsByTable,
    Function<String, SchemaNames> catalog,
    Function<String, TableLinks> links,
    long commandMillis) {

  /** Whether a statement that has a model writes a table. */
  boolean hasNamedTable() {
    return monitorsByTable.size() > (monitorsByTable.containsKey("") ? 1 : 0);
  }

  /** Gives an INSERT without a column list the names of its table's identifiers. */
  Execution nameInsertedColumns(Execution execution) {
    if (!execution.model().hasPositionalCells()) {
      return execution;
    }
    TableScan target = execution.model().getTarget();
    return execution.withColumnNames(
        catalog.apply(target.schema()).columnsByTable().getOrDefault(target.table(), Map.of()));
  }

  /** Returns the schema's digest and these tables' constraints; null if there are no tables. */
  @Nullable SchemaConstraints awaitConstraints() {
    String digest = null;
    Instant nextRead = null;
    String schemaId = "";
    Map<String, List<String>> byTable = new HashMap<>();
    for (Map.Entry<String, ConstraintMonitor> table : monitorsByTable.entrySet()) {
      SchemaConstraints schema = table.getValue().awaitConstraints(commandMillis);
      digest = schema.digest();
      Instant deferredRead = table.getValue().findDeferredRead();
      if (deferredRead != null && (nextRead == null || deferredRead.isAfter(nextRead))) {
        nextRead = deferredRead;
        schemaId = table.getValue().getAnnouncedSchemaId();
      }
      byTable.computeIfAbsent(table.getKey(), schema.byTable()::get);
    }
    if (digest == null) {
      return null;
    }
    SchemaConstraints constraints = new SchemaConstraints(digest, byTable);
    return nextRead == null ? constraints : constraints.withNextRead(nextRead, schemaId);
  }
}
