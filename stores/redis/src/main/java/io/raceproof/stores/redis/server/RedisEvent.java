package io.raceproof.stores.redis.server;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Resource;
import io.raceproof.stores.redis.model.CommandTable;
import io.raceproof.stores.redis.model.KeyEffect;
import io.raceproof.stores.redis.model.PreImageProbe;
import io.raceproof.stores.redis.model.RedisClassifier;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisIdentity;
import io.raceproof.stores.redis.model.RedisPoll;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisSeedHints;
import io.raceproof.stores.redis.model.RedisValue;
import io.raceproof.stores.redis.model.Resp;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A decoded command event.
 *
 * @param reply null if none arrived
 */
record RedisEvent(
    Event event,
    int database,
    RedisRequest request,
    @Nullable RedisValue reply,
    RedisSeedHints hints) {
  static List<RedisEvent> decodeCommands(List<Event> events) {
    return events.stream()
        .filter(event -> event.kind() == EventKind.COMMAND)
        .map(RedisEvent::decodeCommand)
        .toList();
  }

  static RedisEvent decodeCommand(Event event) {
    Operation operation = event.operation();
    return new RedisEvent(
        event,
        RedisIdentity.valueOf(operation.target()).database(),
        RedisRequest.fromBytes(operation.request()),
        operation.completion() == Completion.REPLIED
            ? Resp.decodeValue(operation.response())
            : null,
        RedisSeedHints.fromBytes(operation.seedHints()));
  }

  List<KeyEffect> findEffects() {
    return RedisClassifier.findEffects(request, reply);
  }

  List<KeyEffect> findEffectsWithPreImage() {
    List<KeyEffect> effects = new ArrayList<>(PreImageProbe.parseReply(hints.preImage()));
    // The pre-image of a pop that had to wait shows the time before its element arrived.
    if (isBlockingPoll() && reply != null && !reply.isNil()) {
      effects.removeIf(effect -> effect instanceof KeyEffect.Existence key && !key.exists());
    }
    if (hints.ttlMillis() > 0) {
      CommandTable.findKeys(request.commands().get(0)).stream()
          .limit(1)
          .forEach(key -> effects.add(new KeyEffect.TtlEstimate(key, hints.ttlMillis())));
    }
    effects.addAll(findEffects());
    return effects;
  }

  /** Collects the keys whose time to live the hints of all their {@code commands} leave unknown. */
  static Set<DatabaseKey> collectKeysWithUnknownTtl(List<RedisEvent> commands) {
    Map<DatabaseKey, Boolean> unknownByKey = new HashMap<>();
    for (RedisEvent command : commands) {
      command.request.commands().stream()
          .limit(1)
          .flatMap(first -> CommandTable.findKeys(first).stream().limit(1))
          .forEach(
              key ->
                  unknownByKey.merge(
                      new DatabaseKey(command.database, key),
                      command.hints.ttlMillis() == RedisSeedHints.UNKNOWN_TTL,
                      Boolean::logicalAnd));
    }
    unknownByKey.values().removeIf(unknown -> !unknown);
    return unknownByKey.keySet();
  }

  /** A blocking pop executes at the end of its wait. */
  long estimateExecutionMicros() {
    Position position = event.position();
    return isBlockingPoll()
        ? position.endMicros()
        : (position.startMicros() + position.endMicros()) / 2;
  }

  private boolean isBlockingPoll() {
    return isBlockingPoll(request);
  }

  static boolean isBlockingPoll(RedisRequest request) {
    RedisPoll poll =
        request.transaction() ? null : RedisPoll.parseCommand(request.commands().get(0));
    return poll != null && poll.timeoutIndex() >= 0;
  }

  /** Passes each command that the server executed, with its own reply. */
  void forEachReply(BiConsumer<RedisCommand, RedisValue> action) {
    if (reply != null && !request.transaction()) {
      action.accept(request.commands().get(0), reply);
    } else if (reply instanceof RedisValue.Array replies) {
      for (int index = 0; index < request.commands().size(); index++) {
        action.accept(request.commands().get(index), replies.elements().get(index));
      }
    }
  }

  DatabaseKey qualifyKey(Bytes name) {
    return new DatabaseKey(database, name);
  }

  Resource getResource(Bytes name) {
    return RedisClassifier.createResource(event.operation().target(), name);
  }

  long getTraceId() {
    return event.position().traceId();
  }
}
