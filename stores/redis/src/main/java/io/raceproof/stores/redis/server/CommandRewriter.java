package io.raceproof.stores.redis.server;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.stores.api.ClockSetting;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisPoll;
import io.raceproof.stores.redis.model.RedisScripts;
import io.raceproof.stores.redis.model.RedisValue;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes services' commands independent of real time, of chance, of credentials and of the
 * production server's script cache. Thread-safe; each {@link Session} belongs to one connection's
 * thread.
 */
final class CommandRewriter {
  private static final String FROZEN_CLOCK = loadFrozenClock();

  private static final Pattern TIME_CALL = Pattern.compile("(?i)['\"]time['\"]");
  private static final Pattern RANDOM_COMMAND =
      Pattern.compile("(?i)SPOP|[SZ]RANDMEMBER|HRANDFIELD");
  private static final long SHIFTED_TICK_MICROS = 7;

  private final ScriptRegistry scripts;
  private final RedisQueues queues;

  /** The server's own choices in the recording: entry ids and script cache misses. */
  private final Map<RedisCommand, Deque<RedisValue>> recordedChoices = new HashMap<>();

  private volatile long frozenMillis = System.currentTimeMillis();

  /** The lowest index that production has refused, whatever the private server accepts. */
  private volatile long refusedDatabase = Long.MAX_VALUE;

  private long tickMicros = 1;
  private long elapsedMicros;
  private ClockSetting clockSetting = ClockSetting.NONE;
  private String choiceKey = "";
  private @Nullable Event recordedChoice;

  CommandRewriter(ScriptRegistry scripts, RedisQueues queues) {
    this.scripts = scripts;
    this.queues = queues;
  }

  synchronized void addRefusedDatabase(int index) {
    refusedDatabase = index > 0 ? Math.min(index, refusedDatabase) : refusedDatabase;
  }

  /** Ignores a refusal that {@code recorded} contradicts, as after a change of the server. */
  synchronized void setRefusedDatabase(List<RedisEvent> recorded) {
    int highestUsedDatabase = recorded.stream().mapToInt(RedisEvent::database).max().orElse(0);
    refusedDatabase =
        recorded.stream()
            .mapToLong(event -> event.hints().refusedDatabase())
            .filter(index -> index > highestUsedDatabase)
            .min()
            .orElse(Long.MAX_VALUE);
  }

  synchronized void beginRun(List<RedisEvent> replayed) {
    recordedChoices.clear();
    tickMicros = 1;
    elapsedMicros = 0;
    prepareChoice("", null);
    for (RedisEvent event : replayed) {
      event.forEachReply((command, reply) -> addChoice(command, reply));
    }
    replayed.stream().findFirst().ifPresent(this::freezeClock);
  }

  /** Returns the action that restores the current clock and the unused recorded choices. */
  synchronized Runnable saveState() {
    Map<RedisCommand, List<RedisValue>> savedChoices = new HashMap<>();
    recordedChoices.forEach((command, choices) -> savedChoices.put(command, List.copyOf(choices)));
    long savedTickMicros = tickMicros;
    long savedElapsedMicros = elapsedMicros;
    return () -> {
      synchronized (this) {
        recordedChoices.clear();
        savedChoices.forEach(
            (command, choices) -> recordedChoices.put(command, new ArrayDeque<>(choices)));
        tickMicros = savedTickMicros;
        elapsedMicros = savedElapsedMicros;
      }
    };
  }

  /** Makes the next command equal to {@code recorded} see its clock and get its choices. */
  synchronized void expectCommand(RedisEvent recorded) {
    recorded.forEachReply((command, reply) -> recordedChoices.remove(command));
    recorded.forEachReply((command, reply) -> addChoice(command, reply));
    freezeClock(recorded);
  }

  /** Returns the equivalent of {@code command} under the frozen clock. */
  RedisCommand applyFrozenClock(RedisCommand command) {
    return RedisCommand.of(
        "EVAL",
        wrapSource(
            "return redis.pcall(unpack(ARGV))",
            "'" + command.name() + "'",
            /* checksKeys= */ false),
        0,
        command.name(),
        command.arguments());
  }

  /**
   * Changes the times that depend on the schedule, until the next run, so that they count as noise.
   */
  synchronized void shiftClock() {
    tickMicros = SHIFTED_TICK_MICROS;
  }

  /** Changes the reply to TIME. A time to live ends only as a schedule's step. */
  synchronized void setClock(ClockSetting setting) {
    clockSetting = setting;
  }

  synchronized void prepareChoice(String stepKey, @Nullable Event recordedCommand) {
    choiceKey = stepKey;
    recordedChoice = recordedCommand;
  }

  Session openSession() {
    return new Session();
  }

  private void freezeClock(RedisEvent event) {
    frozenMillis = TimeUnit.MICROSECONDS.toMillis(event.event().position().startMicros());
  }

  private void addChoice(RedisCommand command, RedisValue reply) {
    if (RedisScripts.isMissingScript(reply)
        || (command.name().equals("XADD") && reply instanceof RedisValue.Text)) {
      recordedChoices.computeIfAbsent(command, unused -> new ArrayDeque<>()).add(reply);
    }
  }

  private synchronized @Nullable RedisValue takeChoice(RedisCommand command) {
    Deque<RedisValue> choices = recordedChoices.get(command);
    return choices == null ? null : choices.poll();
  }

  private Bytes wrapScript(Bytes body) {
    String source = new String(body.unwrap(), StandardCharsets.ISO_8859_1);
    return wrapSource(source, source, /* checksKeys= */ true);
  }

  /**
   * Each command that reads the time gets a later one, so that times follow the schedule.
   *
   * @param calls a text with the quoted names of the commands that {@code source} calls
   */
  private synchronized Bytes wrapSource(String source, String calls, boolean checksKeys) {
    elapsedMicros += TIME_CALL.matcher(calls).find() ? tickMicros : 0;
    int shebangLength = source.startsWith("#!") ? source.indexOf('\n') + 1 : 0;
    String wrapped =
        source.substring(0, shebangLength)
            + "local frozen_millis, time_micros, checks_keys = "
            + frozenMillis
            + ", "
            + (TimeUnit.MILLISECONDS.toMicros(
                    clockSetting.applyTo(Instant.ofEpochMilli(frozenMillis)).toEpochMilli())
                + elapsedMicros)
            + ", "
            + checksKeys
            + "\n"
            + (RANDOM_COMMAND.matcher(calls).find()
                ? defineChoice()
                : "local choice_key, recorded_choices = '', {}\n")
            + FROZEN_CLOCK
            + source.substring(shebangLength);
    return Bytes.wrap(wrapped.getBytes(StandardCharsets.ISO_8859_1));
  }

  private String defineChoice() {
    Set<String> digests = new TreeSet<>();
    if (recordedChoice != null) {
      RedisEvent.decodeCommand(recordedChoice)
          .forEachReply(
              (command, reply) ->
                  reply
                      .flattenLeaves()
                      .forEach(leaf -> digests.add(RedisScripts.computeDigest(leaf))));
    }
    return digests.stream()
        .map(digest -> "['" + digest + "'] = true")
        .collect(
            Collectors.joining(
                ", ",
                "local choice_key, recorded_choices = '"
                    + RedisScripts.computeDigest(Bytes.ofUtf8(choiceKey))
                    + "', {",
                "}\n"));
  }

  private RedisCommand resolveDigest(RedisCommand command) throws IOException {
    RedisValue cacheMiss = takeChoice(command);
    if (cacheMiss != null) {
      return LuaReplies.createReply(cacheMiss);
    }
    Bytes body = scripts.findBody(command.getArgument(0));
    return body == null
        ? command
        : RedisCommand.of(
            command.name().replace("SHA", ""), wrapScript(body), command.getArgumentsFrom(1));
  }

  private RedisCommand answerScriptExists(RedisCommand command) throws IOException {
    List<RedisValue> flags = new ArrayList<>();
    for (Bytes digest : command.getArgumentsFrom(1)) {
      flags.add(new RedisValue.Int(scripts.findBody(digest) == null ? 0 : 1));
    }
    return LuaReplies.createReply(new RedisValue.Array(flags));
  }

  private RedisCommand preferRecordedId(RedisCommand command) {
    RedisValue id = takeChoice(command);
    int idIndex = command.findKeyword("*", 1);
    return id != null && idIndex >= 0 && !command.arguments().contains(id.asBytes())
        ? command.withArgument(idIndex, Bytes.ofUtf8("*" + id.asBytes()))
        : command;
  }

  private static RedisCommand substituteReply(RedisCommand command, @Nullable RedisValue reply) {
    return reply == null ? command : LuaReplies.createReply(reply);
  }

  private static RedisCommand removeCredentials(RedisCommand hello) {
    int index = hello.findKeyword("AUTH", 1);
    return index < 0
        ? hello
        : RedisCommand.of(
            "HELLO", hello.arguments().subList(0, index), hello.getArgumentsFrom(index + 3));
  }

  private static String loadFrozenClock() {
    try (InputStream input =
        Objects.requireNonNull(CommandRewriter.class.getResourceAsStream("frozen-clock.lua"))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The state of one connection. */
  final class Session {
    private int database;
    private boolean resp3;

    RedisCommand rewriteCommand(RedisCommand command) throws IOException {
      int bodyIndex = RedisScripts.findBodyIndex(command);
      if (bodyIndex >= 0) {
        scripts.addBody(command.getArgument(bodyIndex));
      } else if (command.name().equals("SELECT")) {
        if (command.getLong(0) >= refusedDatabase) {
          return RedisCommand.of("SELECT", -1);
        }
        database = (int) command.getLong(0);
      } else if (command.name().equals("HELLO") && !command.arguments().isEmpty()) {
        resp3 = command.isKeyword(0, "3");
      }
      RedisPoll poll = RedisPoll.parseCommand(command);
      if (poll != null) {
        return queues.rewritePoll(database, poll, resp3);
      }
      return switch (command.name()) {
        case "AUTH", "READONLY", "READWRITE" -> LuaReplies.OK;
        case "CLUSTER" -> substituteReply(command, TopologyReplies.answerCluster(command));
        case "SENTINEL" -> substituteReply(command, TopologyReplies.answerSentinel(command));
        case "WAIT" -> LuaReplies.createReply(new RedisValue.Int(command.getLong(0)));
        case "HELLO" -> removeCredentials(command);
        case "EVAL", "EVAL_RO" -> command.withArgument(0, wrapScript(command.getArgument(0)));
        case "EVALSHA", "EVALSHA_RO" -> resolveDigest(command);
        case "SCRIPT" -> command.isKeyword(0, "EXISTS") ? answerScriptExists(command) : command;
        case "XADD" -> applyFrozenClock(preferRecordedId(command));
        case "SPOP", "SRANDMEMBER", "ZRANDMEMBER", "HRANDFIELD" ->
            command.arguments().size() <= 2 ? applyFrozenClock(command) : command;
        case "SET" -> command.arguments().size() > 2 ? applyFrozenClock(command) : command;
        case "SETEX",
            "PSETEX",
            "GETEX",
            "EXPIRE",
            "PEXPIRE",
            "EXPIREAT",
            "PEXPIREAT",
            "TTL",
            "PTTL",
            "EXPIRETIME",
            "PEXPIRETIME",
            "TIME" ->
            applyFrozenClock(command);
        default -> command;
      };
    }
  }
}
