package io.raceproof.stores.redis.model;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.stores.redis.model.KeyEffect.Coverage;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Interprets the commands on hashes, sets and sorted sets, whose members count as fields. */
final class FieldCommands {
  private static final List<String> ZADD_OPTIONS = List.of("NX", "XX", "GT", "LT", "CH", "INCR");

  private FieldCommands() {}

  static void interpretGet(Exchange exchange) {
    List<RedisValue> values =
        exchange.reply().isNil() ? List.of(exchange.reply()) : exchange.reply().asList();
    for (int index = 0; index < values.size(); index++) {
      exchange.addFieldRead(
          exchange.command().getArgument(index + 1), Cell.ofReply(values.get(index)));
    }
  }

  static void interpretExists(Exchange exchange) {
    List<RedisValue> flags = exchange.reply().asList();
    for (int index = 0; index < flags.size(); index++) {
      exchange.addFieldRead(
          exchange.command().getArgument(index + 1),
          exchange.getCountedCell(flags.get(index).asLong(), 1));
    }
  }

  static void interpretSize(Exchange exchange) {
    exchange.addEffect(
        new KeyEffect.SizeRead(
            exchange.getKey(), exchange.spec().keyType(), exchange.reply().asLong()));
  }

  static void interpretHashSet(Exchange exchange) {
    Map<Bytes, Cell> fields =
        parseCells(exchange.command().getArgumentsFrom(1), KeyType.HASH, true);
    Cell before =
        exchange.reply() instanceof RedisValue.Int added
            ? exchange.getCountedCell(fields.size() - added.value(), fields.size())
            : Cell.UNKNOWN;
    fields.forEach(
        (field, value) -> exchange.addFieldAccess(field, AccessType.WRITE, before, value));
  }

  static void interpretHashSetIfAbsent(Exchange exchange) {
    exchange.addClaim(
        exchange.command().getArgument(1),
        exchange.reply().asLong() == 1,
        Cell.of(exchange.command().getArgument(2)));
  }

  static void interpretHashIncrement(Exchange exchange) {
    exchange.addIncrement(
        exchange.command().getArgument(1), exchange.command().getArgument(2), false);
  }

  static void interpretScoreIncrement(Exchange exchange) {
    exchange.addIncrement(
        exchange.command().getArgument(2), exchange.command().getArgument(1), false);
  }

  static void interpretDelete(Exchange exchange) {
    Set<Bytes> fields = new LinkedHashSet<>(exchange.command().getArgumentsFrom(1));
    Cell before = exchange.getCountedCell(exchange.reply().asLong(), fields.size());
    fields.forEach(field -> exchange.addFieldAccess(field, AccessType.DELETE, before, Cell.ABSENT));
  }

  static void interpretSetAdd(Exchange exchange) {
    Set<Bytes> members = new LinkedHashSet<>(exchange.command().getArgumentsFrom(1));
    long addedCount = exchange.reply().asLong();
    for (Bytes member : members) {
      if (addedCount == 0 || addedCount == members.size()) {
        exchange.addClaim(member, addedCount > 0, Cell.SET_MEMBER);
      } else {
        exchange.addFieldAccess(member, AccessType.WRITE, Cell.UNKNOWN, Cell.SET_MEMBER);
      }
    }
  }

  static void interpretSetMove(Exchange exchange) {
    Bytes member = exchange.command().getArgument(2);
    if (exchange.reply().asLong() == 0) {
      exchange.addFieldAccess(member, AccessType.FAILED_CLAIM, Cell.ABSENT, Cell.ABSENT);
      return;
    }
    exchange.addFieldAccess(member, AccessType.CLAIM, Cell.SET_MEMBER, Cell.ABSENT);
    exchange.addEffect(
        new KeyEffect.CellAccess(
            exchange.command().getArgument(1),
            KeyType.SET,
            member,
            AccessType.WRITE,
            Cell.UNKNOWN,
            Cell.SET_MEMBER));
  }

  static void interpretSortedSetAdd(Exchange exchange) {
    RedisCommand command = exchange.command();
    List<String> options =
        command.getArgumentsFrom(1).stream()
            .map(argument -> argument.toUtf8().toUpperCase(Locale.ROOT))
            .takeWhile(ZADD_OPTIONS::contains)
            .toList();
    Map<Bytes, Cell> scores = new LinkedHashMap<>();
    for (int index = 1 + options.size(); index < command.arguments().size(); index += 2) {
      scores.put(
          command.getArgument(index + 1), Cell.of(normalizeScore(command.getArgument(index))));
    }
    boolean countsAdditions = options.isEmpty() || options.equals(List.of("NX"));
    Cell before =
        countsAdditions
            ? exchange.getCountedCell(scores.size() - exchange.reply().asLong(), scores.size())
            : Cell.UNKNOWN;
    scores.forEach(
        (member, score) -> {
          if (options.isEmpty() || options.equals(List.of("CH"))) {
            exchange.addFieldAccess(member, AccessType.WRITE, before, score);
          } else if (before.equals(Cell.UNKNOWN)) {
            exchange.addFieldAccess(member, AccessType.UPDATE, before, Cell.UNKNOWN);
          } else {
            exchange.addClaim(member, !before.isPresent(), score);
          }
          exchange.addEffect(new KeyEffect.Publication(exchange.getKey(), member, false));
        });
  }

  static void interpretGetAll(Exchange exchange) {
    addSelection(
        exchange,
        exchange.reply().flattenLeaves(),
        exchange.command().name().equals("HGETALL"),
        Coverage.WHOLE_KEY);
  }

  static void interpretScan(Exchange exchange) {
    RedisCommand command = exchange.command();
    List<Bytes> leaves = exchange.reply().flattenLeaves();
    boolean singlePage = command.isKeyword(1, "0") && leaves.get(0).toUtf8().equals("0");
    Coverage coverage = command.hasKeyword("MATCH", 2) ? Coverage.ALL_MATCHES : Coverage.WHOLE_KEY;
    boolean paired = exchange.spec().keyType() != KeyType.SET && !command.hasKeyword("NOVALUES", 2);
    addSelection(
        exchange,
        leaves.subList(1, leaves.size()),
        paired,
        singlePage ? coverage : Coverage.SOME_MATCHES);
  }

  static void interpretRange(Exchange exchange) {
    RedisCommand command = exchange.command();
    boolean paired = command.hasKeyword("WITHSCORES", 3);
    List<Bytes> leaves = exchange.reply().flattenLeaves();
    addSelection(
        exchange, leaves, paired, getRangeCoverage(command, leaves.size() / (paired ? 2 : 1)));
  }

  private static Coverage getRangeCoverage(RedisCommand command, int memberCount) {
    if (command.name().contains("BY")
        || command.hasKeyword("BYSCORE", 3)
        || command.hasKeyword("BYLEX", 3)) {
      int limitIndex = command.findKeyword("LIMIT", 3);
      boolean limited =
          limitIndex >= 0
              && (command.getLong(limitIndex + 1) != 0
                  || command.getLong(limitIndex + 2) == memberCount);
      return limited ? Coverage.SOME_MATCHES : Coverage.ALL_MATCHES;
    }
    long stop = command.getLong(2);
    return command.getLong(1) == 0 && (stop == -1 || stop >= memberCount)
        ? Coverage.WHOLE_KEY
        : Coverage.SOME_MATCHES;
  }

  static void interpretSetPop(Exchange exchange) {
    addRemoval(
        exchange,
        exchange.getKey(),
        parseCells(exchange.reply().flattenLeaves(), KeyType.SET, false));
  }

  /** Adds the removal of members that the server chose. */
  static void addRemoval(Exchange exchange, Bytes key, Map<Bytes, Cell> members) {
    KeyType keyType = exchange.spec().keyType();
    exchange.addEffect(
        new KeyEffect.Selection(
            key, keyType, members, members.isEmpty() ? Coverage.WHOLE_KEY : Coverage.SOME_MATCHES));
    members.forEach(
        (member, cell) ->
            exchange.addEffect(
                new KeyEffect.CellAccess(
                    key, keyType, member, AccessType.UPDATE, cell, Cell.ABSENT)));
  }

  /** Parses field names, each followed by its value if {@code paired}. */
  static Map<Bytes, Cell> parseCells(List<Bytes> leaves, KeyType keyType, boolean paired) {
    Map<Bytes, Cell> cells = new LinkedHashMap<>();
    for (int index = 0; index < leaves.size(); index += paired ? 2 : 1) {
      cells.put(
          leaves.get(index), paired ? Cell.of(leaves.get(index + 1)) : Cell.ofCount(1, 1, keyType));
    }
    return cells;
  }

  private static void addSelection(
      Exchange exchange, List<Bytes> leaves, boolean paired, Coverage coverage) {
    KeyType keyType = exchange.spec().keyType();
    exchange.addEffect(
        new KeyEffect.Selection(
            exchange.getKey(), keyType, parseCells(leaves, keyType, paired), coverage));
  }

  /** Clients send the score 5 as {@code 5.0}, and Redis returns it as {@code 5}. */
  private static Bytes normalizeScore(Bytes score) {
    String text = score.toUtf8();
    return text.endsWith(".0") ? Bytes.ofUtf8(text.substring(0, text.length() - 2)) : score;
  }
}
