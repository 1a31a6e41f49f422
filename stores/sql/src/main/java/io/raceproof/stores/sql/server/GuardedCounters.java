package io.raceproof.stores.sql.server;

import io.raceproof.stores.sql.model.Condition;
import io.raceproof.stores.sql.model.JdbcValues;
import io.raceproof.stores.sql.model.StatementModel.Assignment;
import java.math.BigDecimal;
import java.sql.Types;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds writes that pass a filter or a constraint only because the seed's placeholder has a margin.
 * A guard on an unknown value is known to hold only as far as production moved the counter.
 */
final class GuardedCounters {
  private final RowKnowledge knowledge;
  private final List<BoundStatement> recordedWrites;
  private final Timeline recordedTimeline;

  GuardedCounters(RecordedState state, List<BoundStatement> recorded, RowKnowledge knowledge) {
    this.knowledge = knowledge;
    recordedTimeline = new Timeline(recorded);
    recordedWrites =
        state.getReplayedStatements().stream()
            .filter(
                write -> write.getModel().kind().isWrite() && write.getResult().hasAffectedRows())
            .toList();
  }

  /** Returns the unknown cells that decide whether the successful {@code write} could succeed. */
  List<RowKnowledge.UnknownCell> listUnknownLimits(BoundStatement write, Timeline runTimeline) {
    BoundScan target = write.getTarget();
    for (Table.Column column : target.table().columns()) {
      if (findStep(write, column).isEmpty()) {
        continue;
      }
      Set<String> guardColumns = collectGuardColumns(write, column);
      List<RowKnowledge.UnknownCell> cells =
          knowledge.listUnknownCells(target, guardColumns::contains).stream()
              .filter(cell -> exceedsRecording(write, new Counter(cell.row(), column), runTimeline))
              .toList();
      if (!cells.isEmpty()) {
        return cells;
      }
    }
    return List.of();
  }

  private boolean exceedsRecording(BoundStatement write, Counter counter, Timeline runTimeline) {
    int direction = findStep(write, counter.column).orElseThrow().signum();
    BigDecimal offset = counter.sumSteps(write, knowledge.getWrites(), runTimeline);
    return direction != 0
        && Stream.concat(
                Stream.of(BigDecimal.ZERO),
                recordedWrites.stream()
                    .filter(counter::isTargetOf)
                    .map(other -> counter.sumSteps(other, recordedWrites, recordedTimeline)))
            .allMatch(reached -> offset.compareTo(reached) == direction);
  }

  /**
   * Returns the columns of the filters and constraints that may refuse this change of a counter.
   */
  private static Set<String> collectGuardColumns(BoundStatement write, Table.Column counter) {
    BoundScan target = write.getTarget();
    int direction = findAmount(write, counter).map(BigDecimal::signum).orElse(0);
    Set<String> columns = new HashSet<>();
    if (counter.type() == Types.DISTINCT
        || (direction <= 0 && counter.typeName().contains("unsigned"))
        || target.conditions().stream()
            .anyMatch(
                condition ->
                    condition.column().equals(counter.name()) && mayRefuse(condition, direction))) {
      columns.add(counter.name());
    }
    if (!target.scan().exact() && target.scan().filterColumns().contains(counter.name())) {
      columns.add(counter.name());
      target.scan().filterColumns().stream()
          .filter(
              name -> target.conditions().stream().map(Condition::column).noneMatch(name::equals))
          .forEach(columns::add);
    }
    for (String constraint : counter.constraints()) {
      if (mayRefuse(constraint, counter.name(), direction)) {
        target.table().columns().stream()
            .filter(column -> column.constraints().contains(constraint))
            .forEach(column -> columns.add(column.name()));
      }
    }
    return columns;
  }

  /** {@code direction} is the sign of the change, or 0 if that is unknown. */
  private static boolean mayRefuse(Condition condition, int direction) {
    return switch (condition.operator()) {
      case GREATER, AT_LEAST -> direction <= 0;
      case LESS, AT_MOST -> direction >= 0;
      case EQUAL, NOT_EQUAL -> true;
    };
  }

  /** Whether {@code constraint} names {@code column} outside the bounds that it moves away from. */
  private static boolean mayRefuse(String constraint, String column, int direction) {
    String name = "[`\"]?\\b" + Pattern.quote(column) + "\\b[`\"]?";
    String safeBound = "(?i)(^|\\(|\\band )" + name + (direction > 0 ? " ?>" : " ?<(?!>)");
    // MariaDB shows a column's constraint after the column's definition.
    String expression = constraint.replaceFirst("^.*? CHECK ", "");
    return direction == 0
        || Pattern.compile("(?i)" + name).matcher(expression.replaceAll(safeBound, "")).find();
  }

  private static Optional<BigDecimal> findAmount(BoundStatement write, Table.Column column) {
    return streamAssignments(write, column)
        .filter(assignment -> assignment.mode() == Assignment.Mode.ADD)
        .flatMap(
            assignment ->
                assignment.operand().getValue(write.execution().statement()).toNumber().stream())
        .findFirst();
  }

  /** A number that the server computes moves by one step of unknown size. */
  private static Optional<BigDecimal> findStep(BoundStatement write, Table.Column column) {
    boolean computed =
        JdbcValues.isNumericType(column.type())
            && streamAssignments(write, column)
                .anyMatch(assignment -> assignment.mode() != Assignment.Mode.SET);
    return findAmount(write, column)
        .or(() -> computed ? Optional.of(BigDecimal.ONE) : Optional.empty());
  }

  private static Stream<Assignment> streamAssignments(BoundStatement write, Table.Column column) {
    return write.getModel().assignments().stream()
        .filter(assignment -> assignment.column().equals(column.name()));
  }

  private record Counter(RowHistory row, Table.Column column) {
    boolean isTargetOf(BoundStatement write) {
      return write.getTarget().table().equals(row.getTable())
          && write.getTarget().identifies(row.getSeedRow());
    }

    /** Returns the distance from the initial value after {@code write} and those that it saw. */
    BigDecimal sumSteps(BoundStatement write, List<BoundStatement> writes, Timeline timeline) {
      return Stream.concat(
              Stream.of(write),
              writes.stream()
                  .filter(this::isTargetOf)
                  .filter(
                      other -> timeline.getVisibility(other, write) != Timeline.Visibility.HIDDEN))
          .flatMap(each -> findStep(each, column).stream())
          .reduce(BigDecimal.ZERO, BigDecimal::add);
    }
  }
}
