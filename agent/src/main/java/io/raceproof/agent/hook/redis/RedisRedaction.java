package io.raceproof.agent.hook.redis;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.redact.Redactor;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisValue;
import io.raceproof.stores.redis.model.RedissonCommands;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Redacts commands and replies, treating hash and stream fields by their names. */
final class RedisRedaction {
  private static final Set<String> FIELD_WRITES =
      Set.of(
          "HSET",
          "HMSET",
          "HSETNX",
          "HSETEX",
          "XADD",
          RedissonCommands.PUT,
          RedissonCommands.PUT_IF_ABSENT);

  /** The commands that reply with the value of the field in their second argument. */
  private static final Set<String> FIELD_READS =
      Set.of("HGET", RedissonCommands.PUT, RedissonCommands.PUT_IF_ABSENT, RedissonCommands.REMOVE);

  private static final int MAX_FIELD_NAME_LENGTH = 64;

  private final Redactor redactor;

  /** Uses the current task's redactor. */
  RedisRedaction() {
    this(AgentRuntime.getRedactor());
  }

  RedisRedaction(Redactor redactor) {
    this.redactor = redactor;
  }

  RedisRequest redactRequest(RedisRequest request) {
    if (!request.transaction()) {
      return RedisRequest.of(redactCommand(request.commands().get(0)));
    }
    return new RedisRequest(
        request.commands().stream().map(this::redactCommand).toList(),
        true,
        request.watchedKeys().stream().map(key -> redactBytes(null, key)).toList());
  }

  RedisCommand redactCommand(RedisCommand command) {
    List<Bytes> arguments = command.arguments();
    boolean paired = FIELD_WRITES.contains(command.name());
    List<Bytes> redacted = new ArrayList<>(arguments.size());
    for (int index = 0; index < arguments.size(); index++) {
      boolean fieldValue = paired && index >= 2 && (arguments.size() - index) % 2 == 1;
      redacted.add(redactBytes(fieldValue ? arguments.get(index - 1) : null, arguments.get(index)));
    }
    return new RedisCommand(command.name(), redacted);
  }

  RedisValue redactReply(RedisRequest request, RedisValue reply) {
    if (reply instanceof RedisValue.Array replies && request.transaction()) {
      return mapElements(
          replies,
          (index, element) ->
              index < request.commands().size()
                  ? redactReply(RedisRequest.of(request.commands().get(index)), element)
                  : redactValue(element));
    } else if (request.transaction()) {
      return redactValue(reply);
    }
    RedisCommand command = request.commands().get(0);
    if (reply instanceof RedisValue.Array values && command.name().equals("HMGET")) {
      return mapElements(
          values, (index, value) -> redactNamedValue(command.getArgument(index + 1), value));
    }
    return redactNamedValue(
        FIELD_READS.contains(command.name()) && command.arguments().size() >= 2
            ? command.getArgument(1)
            : null,
        reply);
  }

  RedisValue redactValue(RedisValue value) {
    return redactNamedValue(null, value);
  }

  private RedisValue redactNamedValue(@Nullable Bytes name, RedisValue value) {
    if (value instanceof RedisValue.Array array) {
      return mapElements(
          array,
          (index, element) ->
              redactNamedValue(
                  index % 2 == 1 && array.elements().get(index - 1) instanceof RedisValue.Text field
                      ? field.value()
                      : null,
                  element));
    } else if (value instanceof RedisValue.ErrorReply error) {
      return new RedisValue.ErrorReply(redactor.redactText(error.message()));
    }
    return value instanceof RedisValue.Text text
        ? new RedisValue.Text(redactBytes(name, text.value()))
        : value;
  }

  Bytes redactBytes(@Nullable Bytes name, Bytes value) {
    return Bytes.wrap(
        CodecStrings.redactSegments(
            value.unwrap(),
            segment ->
                name == null || name.length() > MAX_FIELD_NAME_LENGTH
                    ? redactor.redactValue(segment)
                    : redactor.redactField(CodecStrings.decodeName(name), segment)));
  }

  private static RedisValue mapElements(
      RedisValue.Array array, BiFunction<Integer, RedisValue, RedisValue> mapper) {
    List<RedisValue> mapped = new ArrayList<>(array.elements().size());
    for (RedisValue element : array.elements()) {
      mapped.add(mapper.apply(mapped.size(), element));
    }
    return new RedisValue.Array(mapped);
  }
}
