package io.raceproof.stores.sql.server;

import io.raceproof.stores.api.GeneratedKeys;
import io.raceproof.stores.sql.model.SchemaConstraints;
import io.raceproof.stores.sql.model.SqlResult;
import io.raceproof.stores.sql.model.SqlStatement;
import io.raceproof.stores.sql.model.SqlValue;
import io.raceproof.stores.sql.model.StatementModel.Kind;
import io.raceproof.stores.sql.model.TableScan;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the writes of a run that production's schema might have treated differently. */
final class ConstraintCheck {
  /** An integrity violation, a number out of range, or an exception that a trigger raised. */
  private static final Pattern REFUSAL_STATE = Pattern.compile("23...|22003|P0001|45000");

  private final Database database;
  private final List<BoundStatement> recorded;
  private final List<BoundStatement> replayedWrites;

  /** {@code replayed} are those of the {@code recorded} statements that the runs execute. */
  ConstraintCheck(Database database, List<BoundStatement> recorded, List<BoundStatement> replayed) {
    this.database = database;
    this.recorded = recorded;
    replayedWrites = replayed.stream().filter(write -> write.getModel().kind().isWrite()).toList();
  }

  /** Whether the recorded writes carry constraints, but no agent had been able to read any. */
  boolean areUnread() {
    return recorded.stream()
        .flatMap(other -> Stream.ofNullable(other.session().constraints()))
        .map(SchemaConstraints::digest)
        .distinct()
        .toList()
        .equals(List.of(SchemaConstraints.UNKNOWN.digest()));
  }

  boolean hasHiddenTriggers(Table table) {
    return recorded.stream()
        .flatMap(other -> Stream.ofNullable(other.session().constraints()))
        .anyMatch(
            production ->
                production
                    .byTable()
                    .getOrDefault(table.name(), List.of())
                    .contains(SchemaConstraints.HIDDEN_TRIGGERS));
  }

  /** Describes how the constraints on the target of {@code write} differ from production's. */
  Optional<String> findDifference(BoundStatement write) throws SQLException {
    String defaultSchema = write.session().server().schema();
    TableScan target = write.getModel().kind().isWrite() ? write.getModel().getTarget() : null;
    String table = target == null ? "" : target.table();
    List<SchemaConstraints> observations =
        recorded.stream()
            .flatMap(other -> Stream.ofNullable(other.session().constraints()))
            .toList();
    SchemaConstraints sandbox =
        database.getConstraints(
            target == null ? defaultSchema : target.resolveSchema(defaultSchema));
    List<List<String>> versions =
        observations.stream()
            .flatMap(production -> Stream.ofNullable(production.byTable().get(table)))
            .toList();
    if (versions.isEmpty()) {
      return observations.isEmpty()
              || observations.stream().anyMatch(production -> production.matchesDigest(sandbox))
          ? Optional.empty()
          : Optional.of(
              "the recording does not show production's constraints on "
                  + (target == null
                      ? "what `" + write.execution().statement() + "` writes"
                      : "table " + table));
    }
    List<String> expected = versions.stream().flatMap(List::stream).distinct().toList();
    List<String> actual = sandbox.byTable().getOrDefault(table, List.of());
    Stream<String> missing =
        expected.stream()
            .filter(constraint -> !actual.contains(constraint))
            .filter(
                constraint ->
                    write.getModel().kind() == Kind.DELETE
                        || !constraint.startsWith(SchemaConstraints.REFERENCE))
            .map(
                constraint ->
                    "table "
                        + table
                        + " has "
                        + constraint
                        + " in production, but not in the sandbox");
    // Privileges can hide the other kinds from production's user.
    List<String> comparedKinds =
        observations.stream().anyMatch(SchemaConstraints::isExtended)
            ? List.of(
                SchemaConstraints.UNIQUE,
                SchemaConstraints.INDIRECT + " " + SchemaConstraints.UNIQUE,
                SchemaConstraints.TRIGGER,
                SchemaConstraints.COLLATION)
            : List.of(SchemaConstraints.UNIQUE);

    Stream<String> surplus =
        actual.stream()
            .filter(
                constraint ->
                    comparedKinds.stream().anyMatch(constraint::startsWith)
                        && !expected.contains(constraint))
            .map(
                constraint ->
                    "table "
                        + table
                        + " has "
                        + constraint
                        + " in the sandbox, but not in production");
    return Stream.concat(missing, surplus).findFirst();
  }

  /**
   * Describes a refusal that {@code write} met in production after the same {@code earlierWrites},
   * but not in the run.
   */
  Optional<String> findMissingRefusal(BoundStatement write, List<BoundStatement> earlierWrites) {
    return replayedWrites.stream()
        .filter(ConstraintCheck::isRefusal)
        .filter(refused -> write.getResult().hasAffectedRows() && repeatsStatement(write, refused))
        .filter(
            refused ->
                listCauses(refused, earlierWrites.stream())
                    .equals(listCauses(refused, streamEarlierWrites(refused))))
        .findFirst()
        .map(
            refused ->
                "production refused `"
                    + refused.execution().statement()
                    + "` ("
                    + refused.getResult()
                    + "), but the sandbox accepts it");
  }

  private static boolean isRefusal(BoundStatement write) {
    return write.getResult().isError()
        ? REFUSAL_STATE.matcher(write.getResult().errorState()).matches()
        : write.getModel().kind() == Kind.CONDITIONAL_INSERT
            && write.scans().size() == 1
            && write.getResult().updateCount() == 0;
  }

  private Stream<BoundStatement> streamEarlierWrites(BoundStatement refused) {
    return replayedWrites.stream()
        .filter(write -> write.getResult().hasAffectedRows())
        .filter(
            write ->
                write.event().position().startMicros() < refused.event().position().endMicros());
  }

  /** Returns the templates of those {@code writes} that may have led to the refusal. */
  private static List<String> listCauses(BoundStatement refused, Stream<BoundStatement> writes) {
    boolean spansTables = refused.getResult().errorState().equals(SqlResult.FOREIGN_KEY_VIOLATION);
    return writes
        .filter(
            write -> spansTables || write.getTarget().table().equals(refused.getTarget().table()))
        .map(write -> write.execution().statement().template())
        .sorted()
        .toList();
  }

  /** Ignores times and generated keys. */
  private static boolean repeatsStatement(BoundStatement write, BoundStatement recordedWrite) {
    SqlStatement actual = write.execution().statement();
    SqlStatement expected = recordedWrite.execution().statement();
    return actual.template().equals(expected.template())
        && IntStream.range(0, actual.values().size())
            .allMatch(
                index ->
                    actual.getValue(index).equals(expected.getValue(index))
                        || actual.getValue(index).type() == SqlValue.Type.TIMESTAMP
                        || GeneratedKeys.isGenerated(actual.getValue(index).text()));
  }
}
