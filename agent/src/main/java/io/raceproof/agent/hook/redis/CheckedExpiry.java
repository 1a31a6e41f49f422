package io.raceproof.agent.hook.redis;

import io.raceproof.agent.context.CheckedKeys;
import io.raceproof.agent.context.CheckedKeys.Check;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Resource;
import io.raceproof.stores.redis.model.CommandTable;
import io.raceproof.stores.redis.model.RedisClassifier;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change of a key's time to live that follows a check of the key. After a check of the time to
 * live it is a write. After a check of the content it is a read, so that it conflicts with a
 * replacement of the key, and two sliding renewals do not conflict. One that follows the entry's
 * own write is represented by that write. See journal/bugs/connectors-13.md.
 *
 * <p>Without a check or an own write, a short time to live invalidates the key, and is a deletion.
 * A longer one is a read in a job, whose probe shows whether the key then expires in time.
 */
record CheckedExpiry(int commandIndex, AccessType type) {
  /** The default of {@code max_staleness}, which the agent does not receive. */
  private static final long MAX_INVALIDATING_TTL_SECONDS = 60;

  /** Adds the commands of {@code request} to {@code checks}, and returns its checked expiries. */
  static List<CheckedExpiry> trackCommands(
      CheckedKeys checks, RedisRequest request, boolean insideJob) {
    List<CheckedExpiry> expiries = List.of();
    for (int index = 0; index < request.commands().size(); index++) {
      RedisCommand command = request.commands().get(index);
      if (!writesTtl(command) || command.arguments().isEmpty()) {
        trackAccess(checks, command);
        continue;
      }
      AccessType type = classifyExpiry(checks, command, insideJob);
      if (type != null) {
        expiries = new ArrayList<>(expiries);
        expiries.add(new CheckedExpiry(index, type));
      }
    }
    return expiries;
  }

  private static @Nullable AccessType classifyExpiry(
      CheckedKeys checks, RedisCommand command, boolean insideJob) {
    int keyHash = command.getArgument(0).hashCode();
    Check check = checks.getCheck(keyHash);
    if (check == Check.TIME_TO_LIVE || command.name().equals("PERSIST")) {
      return AccessType.WRITE;
    } else if (check == Check.CONTENT) {
      return AccessType.READ;
    } else if (checks.isWritten(keyHash)) {
      return null;
    } else if (maySetShortTtl(command)) {
      return AccessType.DELETE;
    }
    return insideJob ? AccessType.READ : null;
  }

  /** Only the server's clock would show how near an absolute time is. */
  private static boolean maySetShortTtl(RedisCommand command) {
    if (command.name().endsWith("AT")) {
      return true;
    }
    try {
      // A time to live that is not positive is already recorded as a deletion of the key.
      long ttl = command.getLong(1);
      return ttl > 0
          && ttl <= MAX_INVALIDATING_TTL_SECONDS * (command.name().equals("PEXPIRE") ? 1000 : 1);
    } catch (FormatException rejectedByServer) {
      return false;
    }
  }

  private static boolean readsTtl(RedisCommand command) {
    return switch (command.name()) {
      case "TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME" -> true;
      default -> false;
    };
  }

  private static boolean writesTtl(RedisCommand command) {
    return switch (command.name()) {
      case "EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT", "PERSIST" -> true;
      default -> false;
    };
  }

  private static void trackAccess(CheckedKeys checks, RedisCommand command) {
    AccessType type = CommandTable.findPresumedType(command);
    if (type == null) {
      return;
    }
    List<Bytes> keys;
    try {
      keys = CommandTable.findKeys(command);
    } catch (FormatException rejectedByServer) {
      return;
    }
    for (int index = 0; index < keys.size(); index++) {
      Bytes key = keys.get(index);
      if (type.isWrite()) {
        checks.addWrite(key.hashCode());
      } else {
        checks.addCheck(key.hashCode(), readsTtl(command) ? Check.TIME_TO_LIVE : Check.CONTENT);
      }
    }
  }

  /** {@code request} is the tracked request, or its redacted form. */
  Access toAccess(String store, RedisRequest request) {
    Resource key =
        RedisClassifier.createResource(store, request.commands().get(commandIndex).getArgument(0));
    return Access.of(new Resource(store, key.key(), Resource.TTL_FIELD), type);
  }
}
