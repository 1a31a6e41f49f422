package shop.set5;

import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import shop.Context;
import shop.Document;

/**
 * One request's persistence context. A flush writes every column of each dirty entity, and checks
 * its {@code version} column if it has one.
 */
final class Session extends Context {
  static final class OptimisticLockException extends RuntimeException {
    OptimisticLockException(String table) {
      super("a row of " + table + " was updated or deleted by another transaction");
    }
  }

  private record ManagedEntity(String table, Document snapshot, Document entity) {}

  private static final long CACHE_TTL_SECONDS = 86_400;
  final List<Block> afterCommitCallbacks = new ArrayList<>();
  private final List<ManagedEntity> managedEntities = new ArrayList<>();
  private final Application application;

  Session(Application application, Input input) {
    super(application.flow, input);
    this.application = application;
  }

  /** Loads the aggregate root with its eager associations. */
  Document findRoot() throws SQLException {
    return loadRoot("");
  }

  Document lockRoot() throws SQLException {
    return loadRoot(" for no key update");
  }

  private Document loadRoot(String lockClause) throws SQLException {
    Document root =
        queryDocument(
            "select * from @"
                + application.rootTable
                + " where id = :id and deleted = false"
                + lockClause);
    require(!root.isEmpty(), 404, "not_found");
    manageEntity(application.rootTable, root);
    root.set("tenant", queryDocument("select * from @tenants where id = ?", root.get("tenant_id")));
    if (application.hasOption(Option.EAGER_CHILDREN)) {
      for (String table : application.childTables) {
        root.set(table, findAll(table, "true"));
      }
    }
    return root;
  }

  private void manageEntity(String table, Document entity) {
    managedEntities.add(new ManagedEntity(table, Document.of(entity), entity));
  }

  List<Document> findAll(String table, String condition, Object... arguments) throws SQLException {
    List<Document> entities =
        queryDocuments(
            "select * from @%s where parent_id = :id and deleted = false and %s order by created_at, id"
                .formatted(table, condition),
            arguments);
    entities.forEach(entity -> manageEntity(table, entity));
    return entities;
  }

  Document findFirst(String table, String condition) throws SQLException {
    List<Document> entities = findAll(table, condition);
    require(!entities.isEmpty(), 404, "not_found");
    return entities.get(0);
  }

  long countWhere(String table, String condition) throws SQLException {
    return queryLong(
        "select count(*) from @"
            + table
            + " where parent_id = :id and deleted = false and "
            + condition);
  }

  /** Inserts a child immediately, as a database-generated id requires. */
  Document persistChild(String table, Object... fields) throws SQLException {
    Document entity = Document.of(fields).set("parent_id", id).set("created_by", user);
    if (!application.hasOption(Option.DATABASE_CLOCK)) {
      Timestamp now = Timestamp.from(Instant.now());
      entity.set("created_at", now).set("updated_at", now);
    }
    return queryDocument(
        "insert into @%s (%s) values (%s) returning *"
            .formatted(
                table,
                String.join(", ", entity.keySet()),
                String.join(", ", Collections.nCopies(entity.size(), "?"))),
        entity.values().toArray());
  }

  /** Copies the columns of {@code detached}, including its version, to the root. */
  Document mergeRoot(Document detached) throws SQLException {
    Document root = findRoot();
    root.putAll(detached);
    return root;
  }

  void flushEntities() throws SQLException {
    for (ManagedEntity managed : managedEntities) {
      List<String> columns = List.copyOf(managed.snapshot().keySet());
      List<String> dirtyColumns =
          columns.stream()
              .filter(
                  column ->
                      !Objects.equals(managed.snapshot().get(column), managed.entity().get(column)))
              .toList();
      if (!dirtyColumns.isEmpty()) {
        writeEntity(
            managed.table(),
            managed.entity(),
            application.hasOption(Option.DYNAMIC_UPDATE) ? dirtyColumns : columns);
        managed.snapshot().replaceAll((column, value) -> managed.entity().get(column));
      }
    }
  }

  private void writeEntity(String table, Document entity, List<String> columns)
      throws SQLException {
    Document values = new Document();
    columns.forEach(column -> values.set(column, entity.get(column)));
    values.remove("id");
    values.set("updated_by", user).set("updated_at", Instant.now().toString());
    Object version = entity.get("version");
    if (version != null) {
      values.set("version", entity.getLong("version") + 1);
    }
    List<String> assignments = new ArrayList<>();
    List<Object> arguments = new ArrayList<>();
    if (application.hasOption(Option.DATABASE_CLOCK)) {
      values.remove("updated_at");
      assignments.add("updated_at = now()");
    }
    values.forEach(
        (column, value) -> {
          assignments.add(column + " = ?");
          arguments.add(
              column.endsWith("_at") && value != null
                  ? Timestamp.from(Instant.parse(value.toString()))
                  : value);
        });
    String sql = "update @" + table + " set " + String.join(", ", assignments) + " where id = ?";
    arguments.add(entity.get("id"));
    if (version != null) {
      sql += " and version = ?";
      arguments.add(version);
    }
    if (update(sql, arguments.toArray()) != 1) {
      throw new OptimisticLockException(table);
    }
    entity.putAll(values);
  }

  /** Executes a mapper statement on the root, and returns whether {@code condition} matched. */
  boolean updateRootIf(String assignments, String condition, Object... arguments)
      throws SQLException {
    return update(
            "update @%s set %s, updated_at = now() where id = :id and %s"
                .formatted(application.rootTable, assignments, condition),
            arguments)
        == 1;
  }

  void updateRoot(String assignments, Object... arguments) throws SQLException {
    require(updateRootIf(assignments, "deleted = false", arguments), 404, "not_found");
  }

  Document findCachedRoot() throws Exception {
    return Document.parseJson(getCached("entity", CACHE_TTL_SECONDS, () -> findRoot().toJson()));
  }

  Document findCachedList(String table) throws Exception {
    return Document.parseJson(
        getCached(
            table, CACHE_TTL_SECONDS, () -> Document.of("items", findAll(table, "true")).toJson()));
  }

  void cacheRoot(Document root) {
    redis.setex(toKey("entity"), CACHE_TTL_SECONDS, root.toJson());
  }

  void runAfterCommit(Block callback) {
    afterCommitCallbacks.add(callback);
  }

  void evictAfterCommit(String part) {
    runAfterCommit(() -> redis.del(toKey(part)));
  }

  Document fetchRoot() throws Exception {
    return fetchDocument(application.rootTable);
  }

  /** Sends {@code root} to its service. The input's only string field carries the JSON. */
  Document putRoot(Document root) throws Exception {
    int status = sendRequest("replace", new Input(id, root.toJson(), 0)).statusCode();
    require(status == 200, status, "replace_failed");
    return root;
  }
}
