package io.raceproof.stores.redis.server;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Resource;
import io.raceproof.stores.api.StoreDriver;
import io.raceproof.stores.redis.model.RedisClassifier;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisValue;
import io.raceproof.stores.redis.model.Resp;
import java.util.ArrayList;
import java.util.List;

/** Decides whether pushes onto a list can reach the length to which their requests trim it. */
final class TrimmedList {
  private TrimmedList() {}

  private record Step(RedisCommand command, RedisValue reply) {
    boolean isPush() {
      return command.name().equals("LPUSH") || command.name().equals("RPUSH");
    }
  }

  /** See {@link StoreDriver#onlyAppends}. */
  static boolean onlyAppends(Resource key, List<List<Event>> commandsByActor) {
    long maxRecordedLength = 0;
    long pushedCount = 0;
    long minKeptCount = Long.MAX_VALUE;
    for (List<Event> events : commandsByActor) {
      List<Step> steps = listSteps(events);
      // A trim before the first push may have shortened a list of any length.
      if (steps.isEmpty() || !steps.get(0).isPush()) {
        return false;
      }
      for (Step step : steps) {
        if (!namesKey(step.command, key) || step.reply instanceof RedisValue.ErrorReply) {
          return false;
        }
        if (step.isPush()) {
          maxRecordedLength = Math.max(maxRecordedLength, step.reply.asLong());
          pushedCount += step.command.arguments().size() - 1;
        } else if (step.command.name().equals("LTRIM")) {
          minKeptCount = Math.min(minKeptCount, countKeptElements(step.command));
        } else {
          return false;
        }
      }
    }
    return maxRecordedLength + pushedCount <= minKeptCount;
  }

  /** Returns an empty list unless each event is an unconditional request with all its replies. */
  private static List<Step> listSteps(List<Event> events) {
    List<Step> steps = new ArrayList<>();
    for (Event event : events) {
      Operation operation = event.operation();
      if (event.kind() != EventKind.COMMAND || operation.response().isEmpty()) {
        return List.of();
      }
      RedisRequest request = RedisRequest.fromBytes(operation.request());
      RedisValue reply = Resp.decodeValue(operation.response());
      List<RedisValue> replies = request.transaction() ? reply.asList() : List.of(reply);
      if (!request.watchedKeys().isEmpty() || replies.size() != request.commands().size()) {
        return List.of();
      }
      for (int index = 0; index < replies.size(); index++) {
        steps.add(new Step(request.commands().get(index), replies.get(index)));
      }
    }
    return steps;
  }

  private static boolean namesKey(RedisCommand command, Resource key) {
    return !command.arguments().isEmpty()
        && RedisClassifier.createResource(key.store(), command.getArgument(0)).overlaps(key);
  }

  /** Returns the length up to which {@code trim} removes nothing. */
  private static long countKeptElements(RedisCommand trim) {
    long start = trim.getLong(1);
    long stop = trim.getLong(2);
    if (start == 0 && stop >= 0) {
      return stop + 1;
    }
    return start < 0 && stop == -1 ? -start : 0;
  }
}
