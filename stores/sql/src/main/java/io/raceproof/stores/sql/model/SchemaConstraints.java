package io.raceproof.stores.sql.model;

import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Resource;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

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

  public static final String TRIGGER = "TRIGGER";

  /** Starts the description of a column that compares text otherwise than the engine's default. */
  public static final String COLLATION = "COLLATION";

  /** Starts the description of what a partition, or a table that a trigger uses, adds. */
  public static final String INDIRECT = "INDIRECT";

  /** Describes a table whose triggers, if it has any, the user may not see. */
  public static final String HIDDEN_TRIGGERS = "HIDDEN TRIGGERS";

  private static final Set<String> NON_TRANSACTIONAL_ENGINES =
      Set.of("ENGINE (myisam)", "ENGINE (aria)", "ENGINE (memory)");

  /** Stands for the tables of a statement that has no model. */
  public static final String ANY_TABLE = "*";

  /** Names an entry of {@code byTable}, which earlier releases take for an unrelated table. */
  private static final String NEXT_READ = "<next read>";

  /** Returns the key that an agent's event reads when the constraints of {@code table} change. */
  public static Resource getChangeKey(String table) {
    return new Resource("constraints", table, "");
  }

  /** Returns the key that an agent's event reads after each read of the schema {@code schemaId}. */
  public static Resource getCompletionKey(String schemaId) {
    return new Resource("constraint-reads", schemaId, "");
  }

  /**
   * Marks these constraints as possibly outdated, until the agent reads the schema {@code schemaId}
   * at {@code dueAt}. The id is empty if that read announces only changes.
   */
  public SchemaConstraints withNextRead(Instant dueAt, String schemaId) {
    return withEntry(NEXT_READ, List.of(Long.toString(dueAt.toEpochMilli()), schemaId));
  }

  /** Marks the command that carries these constraints as writing rows that its accesses omit. */
  public SchemaConstraints withUnmodeledWrites() {
    return withEntry(Operation.UNMODELED_WRITES_HINT, List.of());
  }

  private SchemaConstraints withEntry(String name, List<String> values) {
    Map<String, List<String>> entries = new HashMap<>(byTable);
    entries.put(name, values);
    return new SchemaConstraints(digest, entries);
  }

  public Optional<Resource> findCompletionKey() {
    return byTable.getOrDefault(NEXT_READ, List.of()).stream()
        .skip(1)
        .filter(schemaId -> !schemaId.isEmpty())
        .findFirst()
        .map(SchemaConstraints::getCompletionKey);
  }

  public boolean hasTrigger(String table) {
    return byTable.getOrDefault(table, List.of()).stream()
        .anyMatch(constraint -> constraint.startsWith(TRIGGER));
  }

  public Optional<Instant> findNextRead() {
    return byTable.getOrDefault(NEXT_READ, List.of()).stream()
        .filter(millis -> millis.matches("\\d{1,15}"))
        .map(millis -> Instant.ofEpochMilli(Long.parseLong(millis)))
        .findFirst();
  }

  public List<String> listTables() {
    return byTable.keySet().stream()
        .filter(name -> !name.equals(NEXT_READ) && !name.equals(Operation.UNMODELED_WRITES_HINT))
        .toList();
  }

  public boolean hasNonTransactionalTable() {
    return byTable.values().stream()
        .flatMap(List::stream)
        .anyMatch(NON_TRANSACTIONAL_ENGINES::contains);
  }

  /** Whether the descriptions include collations, indirect constraints and hidden triggers. */
  public boolean isExtended() {
    return digest.contains(".");
  }

  /** Whether {@code other} has this digest, as far as this one goes. */
  public boolean matchesDigest(SchemaConstraints other) {
    return other.digest.equals(digest) || other.digest.startsWith(digest + ".");
  }
}
