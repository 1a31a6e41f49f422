package io.raceproof.stores.redis.model;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A command that receives messages from lists, sorted sets or streams.
 *
 * @param keys the queues, in the order in which Redis tries them
 * @param head whether a pop takes the left element or the lowest score
 * @param timeoutIndex the index of the timeout argument; -1 if the command does not block
 */
public record RedisPoll(
    RedisCommand command, KeyType keyType, List<Bytes> keys, boolean head, int timeoutIndex) {
  /** Stands for a subscriber's receipt of one message, which no command asks for. */
  static final String PUSH_NAME = "MESSAGE";

  /** Returns null unless {@code command} is a poll. */
  public static @Nullable RedisPoll parseCommand(RedisCommand command) {
    String name = command.name();
    int lastIndex = command.arguments().size() - 1;
    return switch (name) {
      case "LPOP", "RPOP", "RPOPLPUSH", "LMOVE", "ZPOPMIN", "ZPOPMAX", PUSH_NAME ->
          createPop(command, List.of(command.getArgument(0)), 2, -1);
      case "BRPOPLPUSH", "BLMOVE" ->
          createPop(command, List.of(command.getArgument(0)), 2, lastIndex);
      case "BLPOP", "BRPOP", "BZPOPMIN", "BZPOPMAX" ->
          createPop(
              command,
              command.arguments().subList(0, Math.max(0, lastIndex)),
              lastIndex,
              lastIndex);
      case "LMPOP", "ZMPOP", "BLMPOP", "BZMPOP" -> {
        int countIndex = name.startsWith("B") ? 1 : 0;
        List<Bytes> keys = command.getCountedArguments(countIndex);
        yield createPop(command, keys, countIndex + 1 + keys.size(), countIndex - 1);
      }
      case "XREAD", "XREADGROUP" -> {
        int optionsIndex = name.equals("XREAD") ? 0 : 3;
        int streamsIndex = command.findKeyword("STREAMS", optionsIndex);
        int blockIndex = command.findKeyword("BLOCK", optionsIndex);
        List<Bytes> keysAndIds = command.getArgumentsFrom(streamsIndex + 1);
        yield new RedisPoll(
            command,
            KeyType.STREAM,
            keysAndIds.subList(0, keysAndIds.size() / 2),
            true,
            blockIndex >= 0 && blockIndex < streamsIndex ? blockIndex + 1 : -1);
      }
      case "XCLAIM", "XAUTOCLAIM" ->
          new RedisPoll(command, KeyType.STREAM, List.of(command.getArgument(0)), true, -1);
      default -> null;
    };
  }

  /** As {@link #parseCommand}, but throws {@link FormatException} for any other command. */
  public static RedisPoll of(RedisCommand command) {
    RedisPoll poll = parseCommand(command);
    if (poll == null) {
      throw new FormatException(command.name() + " does not receive messages");
    }
    return poll;
  }

  private static RedisPoll createPop(
      RedisCommand command, List<Bytes> keys, int directionIndex, int timeoutIndex) {
    String name = command.name();
    boolean head =
        name.endsWith("LPOP")
            || name.endsWith("MIN")
            || command.isKeyword(directionIndex, "LEFT")
            || command.isKeyword(directionIndex, "MIN");
    return new RedisPoll(
        command, name.contains("Z") ? KeyType.ZSET : KeyType.LIST, keys, head, timeoutIndex);
  }

  /** Returns the index of the entry id that an XREAD or XREADGROUP gives for {@code key}. */
  public int getCursorIndex(Bytes key) {
    return command.arguments().size() - keys.size() + keys.indexOf(key);
  }

  /** Returns the number of elements that a pop asks for. */
  long getPopCount() {
    int lastIndex = command.arguments().size() - 1;
    boolean counted =
        switch (command.name()) {
          case "LPOP", "RPOP", "ZPOPMIN", "ZPOPMAX" -> lastIndex == 1;
          case "LMPOP", "ZMPOP", "BLMPOP", "BZMPOP" -> command.isKeyword(lastIndex - 1, "COUNT");
          default -> false;
        };
    return counted ? command.getLong(lastIndex) : 1;
  }

  /** Returns the messages in {@code reply}, in order of delivery. */
  public List<Message> parseMessages(RedisValue reply) {
    if (reply instanceof RedisValue.ErrorReply || reply.asList().isEmpty()) {
      return List.of();
    }
    if (keyType == KeyType.STREAM) {
      return parseStreamReply(reply);
    }
    List<Bytes> leaves = reply.flattenLeaves();
    String name = command.name();
    boolean namesKey =
        name.endsWith("MPOP")
            || (timeoutIndex >= 0 && !name.endsWith("PUSH") && !name.endsWith("MOVE"));
    Bytes key = namesKey ? leaves.get(0) : keys.get(0);
    boolean scored = keyType == KeyType.ZSET;
    List<Message> messages = new ArrayList<>();
    for (int index = namesKey ? 1 : 0; index < leaves.size(); index += scored ? 2 : 1) {
      messages.add(
          new Message(key, leaves.get(index), scored ? leaves.get(index + 1) : Bytes.EMPTY));
    }
    return messages;
  }

  private List<Message> parseStreamReply(RedisValue reply) {
    List<RedisValue> elements = reply.asList();
    if (command.name().endsWith("CLAIM")) {
      return parseEntries(keys.get(0), command.name().equals("XCLAIM") ? reply : elements.get(1));
    }
    // RESP2 has an array of (key, entries) pairs where RESP3 has a map.
    if (elements.get(0) instanceof RedisValue.Array) {
      elements = elements.stream().flatMap(pair -> pair.asList().stream()).toList();
    }
    List<Message> messages = new ArrayList<>();
    for (int index = 0; index < elements.size(); index += 2) {
      messages.addAll(parseEntries(elements.get(index).asBytes(), elements.get(index + 1)));
    }
    return messages;
  }

  static List<Message> parseEntries(Bytes key, RedisValue entries) {
    return entries.asList().stream()
        .map(RedisValue::asList)
        .filter(entry -> entry.size() >= 2 && !entry.get(1).isNil())
        .map(entry -> new Message(key, entry.get(0).asBytes(), Resp.encodeValue(entry.get(1))))
        .toList();
  }

  /**
   * One received message.
   *
   * @param identity a list element, a sorted-set member or a stream entry's id
   * @param detail empty, the member's score, or the RESP array of the entry's fields and values
   */
  public record Message(Bytes key, Bytes identity, Bytes detail) {}
}
