package io.raceproof.replay.oracle;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.replay.run.StoredValue;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Tells a new SQL row that is a business record, such as a payment, from a log entry. Both are only
 * ever appended.
 */
final class InsertedRows {
  private static final Pattern LOG_TABLE =
      Pattern.compile(
          "audit|(?<![a-z])logs?(?![a-z])|histor|event|outbox|inbox|attempt|activit|metric|trace|timeline|webhook|notification");
  private static final Pattern AMOUNT_COLUMN = Pattern.compile("amount|cents|quantity|qty|points");

  private InsertedRows() {}

  static boolean isInsert(StepAccess write) {
    return write.getType() == AccessType.APPEND
        && write.getEvent().operation().protocol() == Protocol.SQL;
  }

  /**
   * Whether {@code insert}'s actor searched for such a row before, or the row is no log entry and
   * holds an amount, is handed to the client or is read somewhere.
   *
   * @param isReadInFleet whether any task of the fleet reads keys with the pattern of the given one
   */
  static boolean isBusinessRecord(
      MaskedRun run, StepAccess insert, Predicate<String> isReadInFleet) {
    String table = getTable(insert.getResource());
    if (isGuarded(run, insert, table)) {
      return true;
    }
    List<StoredValue.Element> cells =
        run.finalState()
            .findValue(insert.getResource())
            .map(StoredValue::elements)
            .orElse(List.of());
    return !LOG_TABLE.matcher(table).find()
        && (cells.stream()
                .map(cell -> cell.name().toUtf8())
                .anyMatch(
                    column ->
                        AMOUNT_COLUMN.matcher(column).find()
                            || isReadInFleet.test(table + ":" + column + "=0"))
            || cells.stream()
                .anyMatch(cell -> isReturnedId(run, insert.getActor(), cell.value().toUtf8())));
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

  static String getTable(Resource row) {
    return row.key().split(":", 2)[0];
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
        .map(response -> Text.decodeBytes(response.body().content()))
        .anyMatch(body -> run.mask().findGeneratedIds(value).stream().anyMatch(body::contains));
  }
}
