package io.raceproof.stores.sql.model;

import java.util.List;
import java.util.Map;

/**
 * What makes a schema refuse or alter a write, as {@link ConstraintReader} describes it.
 *
 * @param digest covers every table of the schema; empty if the constraints have not been read
 * @param byTable the sorted descriptions of some or all tables, by lower-case table name
 */
public record SchemaConstraints(String digest, Map<String, List<String>> byTable) {
  public static final SchemaConstraints UNKNOWN = new SchemaConstraints("", Map.of());

  /** Starts the description of a primary key or unique index. */
  public static final String UNIQUE = "UNIQUE";

  /** Starts the description of another table's foreign key to the table. */
  public static final String REFERENCE = "REFERENCE FROM";
}
