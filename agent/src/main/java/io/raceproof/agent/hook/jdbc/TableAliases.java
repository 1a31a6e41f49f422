package io.raceproof.agent.hook.jdbc;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Resource;
import io.raceproof.stores.sql.model.Execution;
import io.raceproof.stores.sql.model.SqlIdentity;
import io.raceproof.stores.sql.model.SqlKeys;
import io.raceproof.stores.sql.model.TableScan;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Moves accesses from the table that a statement names to those that hold its rows: a partition's
 * root, a view's tables, or a table in another MySQL database.
 */
final class TableAliases {
  private record Location(String store, String table) {}

  private TableAliases() {}

  static List<Access> resolveAccesses(
      List<Access> accesses,
      List<Execution> executions,
      SqlIdentity identity,
      Function<String, TableLinks> links) {
    if (!hasAlias(executions, identity, links)) {
      return accesses;
    }
    Map<String, Set<Location>> locations = new HashMap<>();
    for (Execution execution : executions) {
      for (TableScan scan : execution.model().scans()) {
        String store = execution.locateScan(scan, identity).toString();
        for (String table : links.apply(scan.schema()).listNames(scan.table())) {
          locations
              .computeIfAbsent(scan.table(), unused -> new LinkedHashSet<>())
              .add(new Location(store, table));
        }
      }
    }
    Set<Access> resolved = new LinkedHashSet<>();
    for (Access access : accesses) {
      String key = access.resource().key();
      String table = SqlKeys.getTable(key);
      for (Location location :
          locations.getOrDefault(table, Set.of(new Location(access.resource().store(), table)))) {
        resolved.add(
            new Access(
                new Resource(location.store, location.table + key.substring(table.length()), ""),
                access.type(),
                access.before(),
                access.after()));
      }
    }
    return List.copyOf(resolved);
  }

  private static boolean hasAlias(
      List<Execution> executions, SqlIdentity identity, Function<String, TableLinks> links) {
    for (Execution execution : executions) {
      for (TableScan scan : execution.model().scans()) {
        if (links.apply(scan.schema()).isLinked(scan.table())
            || !execution.locateScan(scan, identity).equals(identity)) {
          return true;
        }
      }
    }
    return false;
  }
}
