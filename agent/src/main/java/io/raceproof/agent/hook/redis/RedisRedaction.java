package io.raceproof.agent.hook.redis;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.redact.Redactor;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.stores.redis.model.PreImageProbe;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisScripts;
import io.raceproof.stores.redis.model.RedisValue;
import io.raceproof.stores.redis.model.RedissonCommands;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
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

  private static final Set<String> STRING_READS = Set.of("GET", "GETDEL", "GETEX", "GETSET");

  private static final Pattern MEMBER_READS = Pattern.compile("B?[LSZ].*");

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
    int bodyIndex = RedisScripts.findBodyIndex(command);
    boolean script = command.name().startsWith("EVAL") || command.name().startsWith("FCALL");
    boolean paired = FIELD_WRITES.contains(command.name());
    List<Bytes> redacted = new ArrayList<>(arguments.size());
    for (int index = 0; index < arguments.size(); index++) {
      boolean fieldValue = paired && index >= 2 && (arguments.size() - index) % 2 == 1;
      Bytes name = fieldValue ? arguments.get(index - 1) : findKeyName(command, index);
      Bytes argument = arguments.get(index);
      if (script && index > 2 && isSecretArgument(arguments.get(index - 1), argument)) {
        name = arguments.get(index - 1);
      }
      redacted.add(index == bodyIndex ? redactScript(argument) : redactBytes(name, argument));
    }
    return new RedisCommand(command.name(), redacted);
  }

  /** A script may take fields and values in pairs. A number there is as likely a limit or a TTL. */
  private boolean isSecretArgument(Bytes previous, Bytes argument) {
    return previous.length() <= MAX_FIELD_NAME_LENGTH
        && redactor.isSecretField(previous.toUtf8())
        && previous.toUtf8().indexOf(':') < 0
        && argument.toUtf8().chars().anyMatch(Character::isLetter);
  }

  /** Returns the name that a key gives to the argument at {@code index}, if that is its value. */
  private @Nullable Bytes findKeyName(RedisCommand command, int index) {
    int keyIndex =
        switch (command.name()) {
          case "SET", "SETNX", "GETSET" -> index == 1 ? 0 : -1;
          case "SETEX", "PSETEX" -> index == 2 ? 0 : -1;
          case "MSET", "MSETNX" -> index % 2 == 1 ? index - 1 : -1;
          default -> -1;
        };
    return keyIndex < 0 ? null : findValueName(command.getArgument(keyIndex));
  }

  /**
   * Returns the segment of {@code key} that names its value: the first of {@code otp:7}, the second
   * of {@code auth:otp:7}, and the last of {@code user:7:pin}. Any other segment names an id, as in
   * {@code balance:phone:7}.
   */
  private @Nullable Bytes findValueName(Bytes key) {
    String[] segments = CodecStrings.decodeName(key).split(":", -1);
    String last = segments[segments.length - 1];
    if (segments.length == 2) {
      return Bytes.ofUtf8(segments[0]);
    }
    if (KeyPattern.inferPattern(last).equals(last)) {
      return Bytes.ofUtf8(last);
    }
    int nameIndex = segments.length - 2;
    return nameIndex > 0 && redactor.isOneTimeCodeKey(segments[nameIndex - 1], segments[nameIndex])
        ? Bytes.ofUtf8(segments[nameIndex])
        : null;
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
    if (reply instanceof RedisValue.Array values && command.name().equals("MGET")) {
      return mapElements(
          values,
          (index, value) -> redactNamedValue(findValueName(command.getArgument(index)), value));
    } else if (reply instanceof RedisValue.Array
        && MEMBER_READS.matcher(command.name()).matches()) {
      return redactMembers(null, reply);
    } else if (STRING_READS.contains(command.name()) && !command.arguments().isEmpty()) {
      return redactNamedValue(findValueName(command.getArgument(0)), reply);
    }
    return redactNamedValue(
        FIELD_READS.contains(command.name()) && command.arguments().size() >= 2
            ? command.getArgument(1)
            : null,
        reply);
  }

  /** Redacts the reply to a {@link PreImageProbe} as the equivalent reads would be. */
  RedisValue redactPreImage(RedisValue reply) {
    return reply instanceof RedisValue.Array images
        ? mapElements(images, (index, image) -> redactImage(image))
        : redactValue(reply);
  }

  private RedisValue redactImage(RedisValue image) {
    List<RedisValue> parts = image.asList();
    String type = parts.get(1).asBytes().toUtf8();
    Bytes name = type.equals("string") ? findValueName(parts.get(0).asBytes()) : null;
    return mapElements(
        new RedisValue.Array(parts),
        (index, part) ->
            part instanceof RedisValue.Array && !type.equals("hash")
                ? redactMembers(name, part)
                : redactValue(part));
  }

  /** A member does not name the score or member that follows it. */
  private RedisValue redactMembers(@Nullable Bytes name, RedisValue value) {
    return value instanceof RedisValue.Array array
        ? mapElements(array, (index, element) -> redactMembers(name, element))
        : redactNamedValue(name, value);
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

  Bytes redactScript(Bytes body) {
    return Bytes.wrap(redactor.redactScript(body.unwrap()));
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
