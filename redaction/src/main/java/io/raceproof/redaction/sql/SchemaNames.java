package io.raceproof.redaction.sql;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The positions of the columns and routine parameters whose names cause redaction or identify rows,
 * by the lower-case name of their table or routine.
 *
 * @param columnsByTable has an entry for every table and view
 * @param parametersByRoutine null if the catalog has not been read
 */
public record SchemaNames(
    Map<String, Map<Integer, String>> columnsByTable,
    @Nullable Map<String, Map<Integer, String>> parametersByRoutine) {
  public static final SchemaNames UNKNOWN = new SchemaNames(Map.of(), null);
}
