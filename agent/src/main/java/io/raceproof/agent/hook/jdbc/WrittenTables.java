package io.raceproof.agent.hook.jdbc;

import io.raceproof.stores.sql.model.SchemaConstraints;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The tables that one command writes. An empty name stands for any table of its schema. */
record WrittenTables(Map<String, ConstraintMonitor> monitorsByTable) {
  static final WrittenTables NONE = new WrittenTables(Map.of());

  /** Returns the schema's digest and these tables' constraints; null if there are no tables. */
  @Nullable SchemaConstraints awaitConstraints() {
    String digest = null;
    Map<String, List<String>> byTable = new HashMap<>();
    for (Map.Entry<String, ConstraintMonitor> table : monitorsByTable.entrySet()) {
      SchemaConstraints schema = table.getValue().awaitConstraints();
      digest = schema.digest();
      byTable.computeIfAbsent(table.getKey(), schema.byTable()::get);
    }
    return digest == null ? null : new SchemaConstraints(digest, byTable);
  }
}
