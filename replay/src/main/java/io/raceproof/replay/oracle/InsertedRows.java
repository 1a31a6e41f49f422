package io.raceproof.replay.oracle;

import io.raceproof.payload.HttpBodies;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoredValue;
import io.raceproof.protocol.witness.PatternUsage;
import io.raceproof.stores.sql.model.SqlKeys;
import io.raceproof.stores.sql.model.SqlValue;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells a new SQL row that is a business record, such as a payment, from a log entry. Both are only
 * ever appended.
 */
final class InsertedRows {
  private static final Pattern WORD = Pattern.compile("\\p{L}{2,}");
  private static final Pattern NONZERO_NUMBER = Pattern.compile("(?=.*[1-9])-?\\d+(\\.\\d+)?");

  private InsertedRows() {}

  static boolean isInsert(StepAccess write) {
    return (write.getType() == AccessType.APPEND
            || (write.getType() == AccessType.CLAIM && write.getResource().field().isEmpty()))
        && write.getEvent().operation().protocol() == Protocol.SQL;
  }

  /**
   * Whether the row of {@code insert} is a business record. It is if its actor searched for such a
   * row first, its id goes to the client, or requests later update such rows. A row that narrates
   * its request must also hold a decimal amount and have a reader; for any other row, a quantity or
   * a reader suffices.
   *
   * @param hasUsage tests how the fleet uses the pattern of a key
   */
  static boolean isBusinessRecord(
      MaskedRun run,
      StepAccess insert,
      Inputs inputs,
      BiPredicate<Resource, Predicate<PatternUsage>> hasUsage) {
    String table = getTable(insert.getResource());
    List<StoredValue.Element> cells = streamCells(run, insert.getResource()).toList();
    Predicate<Predicate<PatternUsage>> isTableUsed =
        usage ->
            cells.stream()
                .map(
                    cell ->
                        SqlKeys.formatKey(
                            table, Map.of(cell.name().toUtf8(), SqlValue.ofNumber(0))))
                .anyMatch(key -> hasUsage.test(new Resource("", key, ""), usage));
    // A background task that reads and updates rows consumes a queue, such as an outbox.
    if (isGuarded(run, insert, table)
        || cells.stream()
            .anyMatch(cell -> isReturnedId(run, insert.getActor(), cell.value().toUtf8()))
        || (isTableUsed.test(PatternUsage::rewritten)
            && !isTableUsed.test(PatternUsage::consumed))) {
      return true;
    }
    List<String> quantities = listQuantities(run, cells);
    boolean read = isTableUsed.test(PatternUsage::read);
    return narratesRequest(run, insert, inputs)
        ? read && quantities.stream().anyMatch(quantity -> quantity.contains("."))
        : read || !quantities.isEmpty();
  }

  /**
   * Whether {@code actor} computed a new row's {@code cell} after reading that column of the other
   * rows, as with a number or a running balance.
   */
  static boolean continuesColumn(MaskedRun run, int actor, Cell cell) {
    return cell.counted()
        && !cell.resource().field().isEmpty()
        && run.streamAccesses(actor)
            .anyMatch(
                read ->
                    read.getType() == AccessType.READ
                        && read.getEvent().operation().protocol() == Protocol.SQL
                        && read.getResource().field().equals(cell.resource().field())
                        && getTable(read.getResource()).equals(getTable(cell.resource())));
  }

  /**
   * Whether {@code write} sets a column in all rows of a predicate to which its actor then adds a
   * row.
   */
  static boolean supersedesRows(MaskedRun run, StepAccess write) {
    return (write.getType() == AccessType.WRITE
            || write.getType() == AccessType.CLAIM
            || write.getType() == AccessType.FAILED_CLAIM)
        && !write.getResource().field().isEmpty()
        && run.streamWrites(write.getActor())
            .anyMatch(
                insert ->
                    insert.index() >= write.index() && isInsert(insert) && insert.overlaps(write));
  }

  /**
   * Whether {@code write} would have changed {@code cell} of a new row, had it selected that row.
   */
  static boolean coversNewRow(StepAccess write, Cell cell) {
    String column = write.getResource().field();
    return write.getEvent().operation().protocol() == Protocol.SQL
        && cell.counted()
        && !ValueMask.containsTime(cell.path())
        && getTable(write.getResource()).equals(getTable(cell.resource()))
        && (column.isEmpty() || column.equals(cell.resource().field()));
  }

  private static String getTable(Resource row) {
    return SqlKeys.getTable(row.key());
  }

  /**
   * Whether the row holds a word from the program's own text, or a value that its actor set in
   * another row.
   */
  private static boolean narratesRequest(MaskedRun run, StepAccess insert, Inputs inputs) {
    Set<String> receivedWords =
        run.steps().stream()
            .filter(step -> step.actorIndex() == insert.getActor())
            .map(RunStep::event)
            .filter(
                event ->
                    event.kind() == EventKind.CALL
                        || event.accesses().stream()
                            .anyMatch(access -> access.type() == AccessType.READ))
            .map(event -> event.operation().response().toUtf8())
            .flatMap(InsertedRows::streamWords)
            .collect(Collectors.toSet());
    Set<String> assignedValues =
        run.streamWrites(insert.getActor())
            .flatMap(
                write ->
                    streamCells(run, write.getResource())
                        .filter(cell -> cell.name().toUtf8().equals(write.getResource().field())))
            .map(cell -> cell.value().toUtf8())
            .filter(value -> !isMasked(run, value))
            .collect(Collectors.toSet());
    // A column's default is not in the statement.
    String statement = insert.getEvent().operation().request().toUtf8();
    return streamCells(run, insert.getResource())
        .map(cell -> cell.value().toUtf8())
        .anyMatch(
            value ->
                (assignedValues.contains(value) && !isKeyValue(run, value))
                    || streamWords(value)
                        .anyMatch(
                            word ->
                                statement.contains(word)
                                    && !receivedWords.contains(word)
                                    && !inputs.isRequestToken(word)
                                    && run.mask().maskText(value).contains(word)));
  }

  /** Returns the numbers that are no time and refer to no row. */
  private static List<String> listQuantities(MaskedRun run, List<StoredValue.Element> cells) {
    return cells.stream()
        .filter(cell -> !SqlKeys.isIdentifier(cell.name().toUtf8()))
        .map(cell -> cell.value().toUtf8())
        .filter(
            value ->
                NONZERO_NUMBER.matcher(value).matches()
                    && !isMasked(run, value)
                    && !isKeyValue(run, value))
        .toList();
  }

  private static Stream<String> streamWords(String text) {
    return WORD.matcher(text).results().map(MatchResult::group);
  }

  private static boolean isKeyValue(MaskedRun run, String value) {
    return run.streamAccesses()
        .anyMatch(access -> Text.splitTokens(access.getResource().key()).anyMatch(value::equals));
  }

  private static boolean isMasked(MaskedRun run, String value) {
    return ValueMask.containsPlaceholder(run.mask().maskText(value));
  }

  private static Stream<StoredValue.Element> streamCells(MaskedRun run, Resource row) {
    return run.finalState().findValue(row).stream().flatMap(value -> value.elements().stream());
  }

  private static boolean isGuarded(MaskedRun run, StepAccess insert, String table) {
    return run.streamAccesses(insert.getActor())
        .filter(
            read ->
                read.isPlainRead()
                    && read.index() <= insert.index()
                    && getTable(read.getResource()).equals(table))
        .anyMatch(
            read ->
                insert.getEvent().accesses().stream()
                    .anyMatch(
                        access ->
                            access.type() == AccessType.APPEND
                                && access.resource().overlaps(read.getResource())));
  }

  private static boolean isReturnedId(MaskedRun run, int actor, String value) {
    return run.listAnswers(actor).stream()
        .flatMap(answer -> Responses.decodeResponse(answer).stream())
        .map(response -> Text.decodeBytes(HttpBodies.decodeBody(response)))
        .anyMatch(body -> run.mask().findGeneratedIds(value).stream().anyMatch(body::contains));
  }
}
