package io.raceproof.stores.redis.model;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.stores.redis.model.KeyEffect.Coverage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** Interprets the commands on lists and streams, and pops inside a request. */
final class SequenceCommands {
  private SequenceCommands() {}

  static void interpretPush(Exchange exchange) {
    long size = exchange.reply().asLong();
    if (exchange.command().name().endsWith("X")) {
      exchange.addEffect(new KeyEffect.Existence(exchange.getKey(), size > 0));
    }
    if (size > 0) {
      addPush(
          exchange,
          new KeyEffect.ListPush(
              exchange.getKey(),
              exchange.command().name().startsWith("L"),
              exchange.command().getArgumentsFrom(1),
              OptionalLong.of(size)));
    }
  }

  static void interpretRange(Exchange exchange) {
    long start = exchange.command().getLong(1);
    long stop = exchange.command().name().equals("LINDEX") ? start : exchange.command().getLong(2);
    List<Bytes> elements = exchange.reply().flattenLeaves();
    int count = elements.size();
    if (count == 0 && ((start == 0 && stop >= -1) || (start < 0 && stop == -1))) {
      addListSize(exchange, 0);
    } else if (count == 0 || (start < 0 && stop >= 0)) {
      KeyCommands.interpretOpaque(exchange);
    } else {
      if (start >= 0 && stop < 0) {
        addListSize(exchange, start + count - stop - 1);
      } else if (count <= stop - start) {
        // An end of the list truncated the range.
        addListSize(exchange, start >= 0 ? start + count : count - stop - 1);
      }
      exchange.addEffect(
          new KeyEffect.ListRead(
              exchange.getKey(), start >= 0 ? start : stop - count + 1, elements));
    }
  }

  static void interpretPoll(Exchange exchange) {
    RedisPoll poll = RedisPoll.of(exchange.command());
    List<RedisPoll.Message> messages = poll.parseMessages(exchange.reply());
    for (Bytes key : poll.keys()) {
      List<RedisPoll.Message> received =
          messages.stream().filter(message -> message.key().equals(key)).toList();
      if (poll.keyType() == KeyType.STREAM) {
        exchange.addEffect(
            new KeyEffect.Selection(
                key, KeyType.STREAM, mapByIdentity(received), Coverage.SOME_MATCHES));
      } else if (received.isEmpty()) {
        exchange.addEffect(new KeyEffect.SizeRead(key, poll.keyType(), 0));
      } else {
        if (received.size() < poll.getPopCount()) {
          exchange.addEffect(new KeyEffect.SizeRead(key, poll.keyType(), received.size()));
        }
        if (poll.keyType() == KeyType.ZSET) {
          FieldCommands.addRemoval(exchange, key, mapByIdentity(received));
        } else {
          received.forEach(
              message ->
                  exchange.addEffect(new KeyEffect.ListPop(key, poll.head(), message.identity())));
        }
        return;
      }
    }
  }

  static void interpretMove(Exchange exchange) {
    interpretPoll(exchange);
    RedisCommand command = exchange.command();
    if (!exchange.reply().isNil()) {
      addPush(
          exchange,
          new KeyEffect.ListPush(
              command.getArgument(1),
              !command.isKeyword(3, "RIGHT"),
              exchange.reply().flattenLeaves(),
              OptionalLong.empty()));
    }
  }

  static void interpretStreamAdd(Exchange exchange) {
    if (!exchange.reply().isNil()) {
      Bytes entryId = exchange.reply().asBytes();
      exchange.addFieldAccess(entryId, AccessType.APPEND, Cell.ABSENT, Cell.PRESENT);
      exchange.addEffect(new KeyEffect.Publication(exchange.getKey(), entryId, true));
    }
  }

  /** An id without a sequence number names sequence number 0. */
  static void interpretStreamDelete(Exchange exchange) {
    List<Bytes> ids =
        exchange.command().getArgumentsFrom(1).stream()
            .map(id -> id.toUtf8().contains("-") ? id : Bytes.ofUtf8(id.toUtf8() + "-0"))
            .distinct()
            .toList();
    Cell before = exchange.getCountedCell(exchange.reply().asLong(), ids.size());
    ids.forEach(id -> exchange.addFieldAccess(id, AccessType.DELETE, before, Cell.ABSENT));
  }

  static void interpretStreamRange(Exchange exchange) {
    RedisCommand command = exchange.command();
    Map<Bytes, Cell> entries =
        mapByIdentity(RedisPoll.parseEntries(exchange.getKey(), exchange.reply()));
    Coverage coverage =
        command.hasKeyword("-", 1) && command.hasKeyword("+", 1)
            ? Coverage.WHOLE_KEY
            : Coverage.ALL_MATCHES;
    boolean limited = command.isKeyword(3, "COUNT") && command.getLong(4) == entries.size();
    exchange.addEffect(
        new KeyEffect.Selection(
            exchange.getKey(),
            KeyType.STREAM,
            entries,
            limited ? Coverage.SOME_MATCHES : coverage));
  }

  private static Map<Bytes, Cell> mapByIdentity(List<RedisPoll.Message> messages) {
    Map<Bytes, Cell> cells = new LinkedHashMap<>();
    messages.forEach(message -> cells.put(message.identity(), Cell.of(message.detail())));
    return cells;
  }

  private static void addListSize(Exchange exchange, long size) {
    exchange.addEffect(new KeyEffect.SizeRead(exchange.getKey(), KeyType.LIST, size));
  }

  private static void addPush(Exchange exchange, KeyEffect.ListPush push) {
    exchange.addEffect(push);
    push.elements()
        .forEach(
            element -> exchange.addEffect(new KeyEffect.Publication(push.key(), element, true)));
  }
}
