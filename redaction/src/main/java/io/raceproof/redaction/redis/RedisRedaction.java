package io.raceproof.redaction.redis;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.redaction.Redactor;
import io.raceproof.redaction.SiblingNames;
import io.raceproof.redaction.redis.KeyNames.Role;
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
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Redacts commands and replies, treating hash and stream fields by their names. */
public final class RedisRedaction {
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

  private static final Set<String> STRING_READS =
      Set.of("GET", "GETDEL", "GETEX", "GETSET", "GETRANGE");

  private static final Pattern SCORE = Pattern.compile("-?[\\d.]+(?:e[-+]?\\d+)?");
  private static final Pattern KEY_COUNT = Pattern.compile("\\d{1,6}");

  /** A longer element with {@link #DOCUMENT_SYNTAX} is data, and does not name the next one. */
  private static final int MAX_PHRASE_LENGTH = 64;

  private static final Pattern DOCUMENT_SYNTAX = Pattern.compile("[\\s\"<]");

  private final Redactor redactor;
  private final KeyNames keyNames;
  private final Function<RedisCommand, ScriptNames> scriptLookup;

  /** {@code scriptLookup} returns the names in the script that a command runs, if it is known. */
  public RedisRedaction(Redactor redactor, Function<RedisCommand, ScriptNames> scriptLookup) {
    this.scriptLookup = scriptLookup;
    this.redactor = redactor;
    keyNames = new KeyNames(redactor);
  }

  public RedisRequest redactRequest(RedisRequest request) {
    if (!request.transaction()) {
      return RedisRequest.of(redactCommand(request.commands().get(0)));
    }
    return new RedisRequest(
        request.commands().stream().map(this::redactCommand).toList(),
        true,
        request.watchedKeys().stream().map(key -> redactBytes(null, key)).toList());
  }

  public RedisCommand redactCommand(RedisCommand command) {
    List<Bytes> arguments = command.arguments();
    int bodyIndex = RedisScripts.findBodyIndex(command);
    boolean script = command.name().startsWith("EVAL") || command.name().startsWith("FCALL");
    boolean paired = FIELD_WRITES.contains(command.name());
    List<Bytes> scriptKeys = listScriptKeys(command);
    List<Bytes> namingKeys =
        scriptKeys.isEmpty()
            ? scriptKeys
            : scriptKeys.stream().filter(keyNames::mayNameValue).toList();
    ScriptNames scriptNames = script ? scriptLookup.apply(command) : ScriptNames.NONE;
    Bytes label =
        paired && arguments.size() > 2
            ? findLabel(arguments.subList(2 - arguments.size() % 2, arguments.size()))
            : null;
    List<Bytes> redacted = new ArrayList<>(arguments.size());
    for (int index = 0; index < arguments.size(); index++) {
      boolean fieldValue = paired && index >= 2 && (arguments.size() - index) % 2 == 1;
      Bytes name =
          fieldValue
              ? findFieldName(
                  arguments.get(0), label, arguments.get(index - 1), arguments.get(index))
              : findKeyName(command, index);
      Bytes argument = arguments.get(index);
      if (script && index >= 2 + scriptKeys.size()) {
        name = findArgumentName(scriptNames, index - 2 - scriptKeys.size(), argument);
        name = name == null ? findFieldArgument(command, scriptNames, index) : name;
        name = name == null ? findScriptValueName(namingKeys, argument) : name;
      }
      if (script && index > 2 && isSecretArgument(arguments.get(index - 1), argument)) {
        name = arguments.get(index - 1);
      }
      redacted.add(index == bodyIndex ? redactScript(argument) : redactBytes(name, argument));
    }
    return new RedisCommand(command.name(), redacted);
  }

  /** A variable named {@code token} usually holds a lock's owner, whose value replay needs. */
  private @Nullable Bytes findArgumentName(ScriptNames names, int argumentIndex, Bytes value) {
    for (ScriptNames.ArgumentName candidate : names.arguments()) {
      String name = candidate.name();
      if (candidate.argumentIndex() == argumentIndex
          && (!candidate.variable() || redactor.isSecretField(name) || redactor.isCodeField(name))
          && redactor.coversValue(name, value.unwrap())) {
        return Bytes.ofUtf8(name);
      }
    }
    return null;
  }

  /**
   * Returns the hash field that precedes a script's argument at {@code index}, if its name is
   * sensitive. A number that does not directly follow its field is as likely a limit or a TTL.
   */
  private @Nullable Bytes findFieldArgument(RedisCommand command, ScriptNames names, int index) {
    int offset = 2 + listScriptKeys(command).size();
    Integer fieldIndex = names.fieldIndexes().floor(index - offset);
    if (fieldIndex == null || offset + fieldIndex == index) {
      return null;
    }
    Bytes field = command.getArgument(offset + fieldIndex);
    boolean number = SCORE.matcher(command.getArgument(index).toUtf8()).matches();
    return isSensitiveName(field) && (offset + fieldIndex + 1 == index || !number) ? field : null;
  }

  private boolean isSensitiveName(Bytes field) {
    return isName(field) && redactor.isSensitiveField(CodecStrings.decodeName(field));
  }

  /** Returns the sensitive name in {@code pairs} such as {@code name password value X}. */
  private @Nullable Bytes findLabel(List<Bytes> pairs) {
    for (int index = 0; pairs.size() > 2 && index + 1 < pairs.size(); index += 2) {
      String field = CodecStrings.decodeName(pairs.get(index));
      if (SiblingNames.isLabelField(field)
          && redactor.isSensitiveLabel(field, CodecStrings.decodeName(pairs.get(index + 1)))) {
        return pairs.get(index + 1);
      }
    }
    return null;
  }

  private @Nullable Bytes findReplyLabel(RedisValue.Array pairs) {
    return findLabel(pairs.elements().stream().map(RedisRedaction::getText).toList());
  }

  private static Bytes getText(RedisValue value) {
    return value instanceof RedisValue.Text text ? text.value() : Bytes.EMPTY;
  }

  private Bytes findFieldName(Bytes key, @Nullable Bytes label, Bytes field, Bytes value) {
    return label != null
            && SiblingNames.isValueField(CodecStrings.decodeName(field))
            && redactor.coversValue(CodecStrings.decodeName(label), value.unwrap())
        ? label
        : keyNames.findFieldName(key, field, value);
  }

  private static boolean isName(Bytes name) {
    return name.length() <= MAX_PHRASE_LENGTH
        || !DOCUMENT_SYNTAX.matcher(CodecStrings.decodeName(name)).find();
  }

  /** A script may take fields and values in pairs. A number there is as likely a limit or a TTL. */
  private boolean isSecretArgument(Bytes previous, Bytes argument) {
    return isName(previous)
        && redactor.isSecretField(CodecStrings.decodeName(previous))
        && previous.toUtf8().indexOf(':') < 0
        && argument.toUtf8().chars().anyMatch(Character::isLetter);
  }

  /**
   * Returns the name that a key gives to the argument at {@code index}, if that is its value, a
   * member or a secret field.
   */
  private @Nullable Bytes findKeyName(RedisCommand command, int index) {
    Bytes value = command.getArgument(index);
    if (index > 0 && (command.name().startsWith("H") || FIELD_READS.contains(command.name()))) {
      return keyNames.findSecretFieldName(command.getArgument(0), value);
    }
    int keyIndex =
        switch (command.name()) {
          case "SET", "SETNX", "GETSET", "APPEND" -> index == 1 ? 0 : -1;
          case "SETEX", "PSETEX", "SETRANGE" -> index == 2 ? 0 : -1;
          case "MSET", "MSETNX" -> index % 2 == 1 ? index - 1 : -1;
          default -> -1;
        };
    if (keyIndex >= 0) {
      return keyNames.findName(command.getArgument(keyIndex), Role.STRING, value);
    }
    boolean member =
        switch (command.name()) {
          case "LPUSH",
              "RPUSH",
              "LPUSHX",
              "RPUSHX",
              "SADD",
              "SREM",
              "SISMEMBER",
              "SMISMEMBER",
              "ZREM",
              "ZMSCORE" ->
              index >= 1;
          case "PUBLISH", "SPUBLISH", "LPOS", "ZSCORE", "ZRANK", "ZREVRANK" -> index == 1;
          case "LSET", "LREM", "LINSERT", "SMOVE", "ZINCRBY" -> index >= 2;
          case "ZADD" -> index >= 2 && (command.arguments().size() - index) % 2 == 1;
          default -> false;
        };
    return member
        ? findMemberName(command.getArgument(0), command.name().startsWith("Z"), value)
        : null;
  }

  /** A number in a sorted set's reply may be a score. */
  private @Nullable Bytes findMemberName(Bytes key, boolean sorted, Bytes value) {
    return sorted && SCORE.matcher(value.toUtf8()).matches()
        ? null
        : keyNames.findName(key, Role.MEMBER, value);
  }

  private @Nullable Bytes findScriptValueName(List<Bytes> keys, Bytes value) {
    for (Bytes key : keys) {
      Bytes name = keyNames.findName(key, Role.SCRIPT_VALUE, value);
      if (name != null) {
        return name;
      }
    }
    return null;
  }

  private static List<Bytes> listScriptKeys(RedisCommand command) {
    List<Bytes> arguments = command.arguments();
    String count =
        RedisScripts.isScript(command) && arguments.size() > 2 ? arguments.get(1).toUtf8() : "";
    return !count.isEmpty() && KEY_COUNT.matcher(count).matches()
        ? arguments.subList(2, Math.min(arguments.size(), 2 + Integer.parseInt(count)))
        : List.of();
  }

  public RedisValue redactReply(RedisRequest request, RedisValue reply) {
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
    if (command.arguments().isEmpty()) {
      return redactValue(reply);
    }
    Bytes key = command.getArgument(0);
    if (reply instanceof RedisValue.Array values && command.name().equals("HMGET")) {
      List<Bytes> pairs = new ArrayList<>();
      for (RedisValue value : values.elements()) {
        pairs.addAll(List.of(command.getArgument(pairs.size() / 2 + 1), getText(value)));
      }
      Bytes label = findLabel(pairs);
      return mapElements(
          values,
          (index, value) -> redactHashValue(key, label, command.getArgument(index + 1), value));
    } else if (reply instanceof RedisValue.Array values && command.name().equals("MGET")) {
      return mapElements(values, (index, value) -> redactString(command.getArgument(index), value));
    } else if (mayReadMembers(command.name())) {
      // A blocking pop repeats its key.
      return redactMembers(
          value ->
              command.arguments().contains(value) && command.name().startsWith("B")
                  ? null
                  : findMemberName(key, command.name().contains("Z"), value),
          reply);
    } else if (STRING_READS.contains(command.name())) {
      return redactString(key, reply);
    } else if (FIELD_READS.contains(command.name()) && command.arguments().size() >= 2) {
      return redactHashValue(key, null, command.getArgument(1), reply);
    } else if (command.name().equals("HVALS")) {
      return redactMembers(value -> keyNames.findName(key, Role.MEMBER, value), reply);
    } else if (readsOnlyFields(command)) {
      return redactFields(key, reply);
    } else if (RedisScripts.isScript(command)) {
      return redactScriptReply(command, reply);
    }
    return command.name().startsWith("H") ? redactHash(key, reply) : redactValue(reply);
  }

  private static boolean readsOnlyFields(RedisCommand command) {
    int argumentCount = command.arguments().size();
    return switch (command.name()) {
      case "HKEYS" -> true;
      case "HRANDFIELD" -> argumentCount < 3;
      case "HSCAN" -> argumentCount % 2 == 1;
      default -> false;
    };
  }

  private RedisValue redactFields(Bytes key, RedisValue reply) {
    return redactMembers(field -> keyNames.findSecretFieldName(key, field), reply);
  }

  /** Whether {@code name} may be that of a command on a list or a set, blocking or not. */
  private static boolean mayReadMembers(String name) {
    int index = name.startsWith("B") ? 1 : 0;
    return index < name.length() && "LSZ".indexOf(name.charAt(index)) >= 0 && !name.equals("SET");
  }

  private RedisValue redactScriptReply(RedisCommand command, RedisValue reply) {
    ScriptNames names = scriptLookup.apply(command);
    if (reply instanceof RedisValue.Array array) {
      Bytes label = findReplyLabel(array);
      return mapElements(
          array,
          (index, element) -> {
            Bytes name = findReplyField(names, index, array.elements().size(), getText(element));
            if (name == null && names.readsFieldList()) {
              name = findListedField(command, array.elements().size() - index, getText(element));
            }
            return redactNamedValue(
                name == null ? findPairName(array, label, index) : name, element);
          });
    }
    Bytes name = findReplyField(names, 0, 1, getText(reply));
    if (name == null && !names.constants().contains(getText(reply).toUtf8())) {
      int offset = 2 + listScriptKeys(command).size();
      name =
          names.fieldIndexes().headSet(command.arguments().size() - offset).stream()
              .map(index -> command.getArgument(offset + index))
              .filter(this::isSensitiveName)
              .findFirst()
              .orElse(null);
    }
    return redactNamedValue(
        name == null ? findScriptValueName(listScriptKeys(command), getText(reply)) : name, reply);
  }

  /** A script that reads a list of fields takes them last, and replies with a value for each. */
  private @Nullable Bytes findListedField(RedisCommand command, int distanceFromEnd, Bytes value) {
    int index = command.arguments().size() - distanceFromEnd;
    if (index < 2 + listScriptKeys(command).size()) {
      return null;
    }
    Bytes field = command.getArgument(index);
    return isSensitiveName(field) && !field.equals(value) ? field : null;
  }

  private @Nullable Bytes findReplyField(
      ScriptNames names, int index, int fieldCount, Bytes value) {
    for (List<String> fields : names.replyFields()) {
      if (fields.size() == fieldCount
          && redactor.coversValue(fields.get(index), value.unwrap())
          && !names.constants().contains(value.toUtf8())) {
        return Bytes.ofUtf8(fields.get(index));
      }
    }
    return null;
  }

  /**
   * Returns the name of the element at {@code index}, taking {@code array} as fields and values.
   */
  private @Nullable Bytes findPairName(RedisValue.Array array, @Nullable Bytes label, int index) {
    return index % 2 == 1 && array.elements().get(index - 1) instanceof RedisValue.Text field
        ? findFieldName(Bytes.EMPTY, label, field.value(), getText(array.elements().get(index)))
        : null;
  }

  private RedisValue redactString(Bytes key, RedisValue reply) {
    return redactMembers(value -> keyNames.findName(key, Role.STRING, value), reply);
  }

  private RedisValue redactHashValue(
      Bytes key, @Nullable Bytes label, Bytes field, RedisValue reply) {
    return redactMembers(value -> findFieldName(key, label, field, value), reply);
  }

  private RedisValue redactHash(Bytes key, RedisValue reply) {
    if (!(reply instanceof RedisValue.Array array)) {
      return redactFields(key, reply);
    }
    Bytes label = findReplyLabel(array);
    return mapElements(
        array,
        (index, element) ->
            index % 2 == 1
                    && element instanceof RedisValue.Text
                    && array.elements().get(index - 1) instanceof RedisValue.Text field
                ? redactHashValue(key, label, field.value(), element)
                : redactHash(key, element));
  }

  /** Redacts the reply to a {@link PreImageProbe} as the equivalent reads would be. */
  public RedisValue redactPreImage(RedisValue reply) {
    return reply instanceof RedisValue.Array images
        ? mapElements(images, (index, image) -> redactImage(image))
        : redactValue(reply);
  }

  private RedisValue redactImage(RedisValue image) {
    List<RedisValue> parts = image.asList();
    String type = parts.get(1).asBytes().toUtf8();
    Bytes key = parts.get(0).asBytes();
    return mapElements(
        new RedisValue.Array(parts),
        (index, part) ->
            !(part instanceof RedisValue.Array)
                ? redactValue(part)
                : switch (type) {
                  case "string" -> redactString(key, part);
                  case "hash" -> redactHash(key, part);
                  case "stream" -> redactMembers(value -> null, part);
                  default ->
                      redactMembers(value -> findMemberName(key, type.equals("zset"), value), part);
                });
  }

  /** A member does not name the score or member that follows it. */
  private RedisValue redactMembers(Function<Bytes, @Nullable Bytes> names, RedisValue value) {
    return value instanceof RedisValue.Array array
        ? mapElements(array, (index, element) -> redactMembers(names, element))
        : redactNamedValue(
            value instanceof RedisValue.Text text ? names.apply(text.value()) : null, value);
  }

  public RedisValue redactValue(RedisValue value) {
    return redactNamedValue(null, value);
  }

  private RedisValue redactNamedValue(@Nullable Bytes name, RedisValue value) {
    if (value instanceof RedisValue.Array array) {
      Bytes label = findReplyLabel(array);
      return mapElements(
          array, (index, element) -> redactNamedValue(findPairName(array, label, index), element));
    } else if (value instanceof RedisValue.ErrorReply error) {
      return new RedisValue.ErrorReply(redactor.redactText(error.message()));
    }
    return value instanceof RedisValue.Text text
        ? new RedisValue.Text(redactBytes(name, text.value()))
        : value;
  }

  public Bytes redactScript(Bytes body) {
    return Bytes.wrap(redactor.redactScript(body.unwrap()));
  }

  public Bytes redactBytes(@Nullable Bytes name, Bytes value) {
    byte[] redacted =
        CodecStrings.redactSegments(
            value.unwrap(),
            segment ->
                name == null || !isName(name)
                    ? redactor.redactValue(segment)
                    : redactor.redactField(CodecStrings.decodeName(name), segment));
    return redacted == value.unwrap() ? value : Bytes.wrap(redacted);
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
