package io.raceproof.stores.redis.server;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.run.StoredValue;
import io.raceproof.stores.redis.model.KeyType;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisDelivery;
import io.raceproof.stores.redis.model.RedisPoll;
import io.raceproof.stores.redis.model.RedisValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides what consumers' polls return. Thread-safe.
 *
 * <p>A consumer receives only recorded deliveries and what the current run published, never the
 * seed's backlog. A consumer's XREAD cursor survives in its memory from earlier runs, so it is
 * ignored in favor of one that this class keeps for the run.
 */
final class RedisQueues {
  private static final Bytes STREAM_START = Bytes.ofUtf8("0-0");

  private final RedisServer server;
  private final Map<DatabaseKey, KeyContent> backlogs = new HashMap<>();
  private final Map<Reader, Bytes> cursors = new HashMap<>();
  private @Nullable RedisDelivery preparedDelivery;

  RedisQueues(RedisServer server) {
    this.server = server;
  }

  synchronized void beginRun(Map<DatabaseKey, KeyContent> seed) {
    backlogs.clear();
    backlogs.putAll(seed);
    cursors.clear();
    preparedDelivery = null;
  }

  /** Returns the action that restores the current backlogs and cursors. */
  synchronized Runnable saveState() {
    Map<DatabaseKey, KeyContent> savedBacklogs = Map.copyOf(backlogs);
    Map<Reader, Bytes> savedCursors = Map.copyOf(cursors);
    return () -> {
      synchronized (this) {
        beginRun(savedBacklogs);
        cursors.putAll(savedCursors);
      }
    };
  }

  /** Whether a poll inside a request would return at once. */
  synchronized boolean canProceed(int database, RedisPoll poll) throws IOException {
    if (poll.timeoutIndex() < 0) {
      return true;
    }
    for (DatabaseKey key : listKeys(database, poll)) {
      if (isCursorRead(poll)) {
        if (!readEntries(key, poll.command().getArgument(poll.getCursorIndex(key.name())))
            .isNil()) {
          return true;
        }
      } else if (readsPendingEntries(poll, key) || hasElement(poll, key, STREAM_START)) {
        return true;
      }
    }
    return false;
  }

  synchronized boolean hasMessage(int database, RedisPoll poll, String consumerId)
      throws IOException {
    boolean found = false;
    for (DatabaseKey key : listKeys(database, poll)) {
      if (isCursorRead(poll)) {
        found |= !readEntries(key, getCursor(consumerId, key)).isNil();
      } else if (poll.keyType() == KeyType.STREAM) {
        found |= hasElement(poll, key, getBacklogEnd(key)) && !readsPendingEntries(poll, key);
      } else {
        found |= !listPublished(key).isEmpty();
      }
    }
    return found;
  }

  /** Whether the run has published to a key that {@code poll} tries before that of {@code next}. */
  synchronized boolean hasPreferredMessage(int database, RedisPoll poll, RedisDelivery next)
      throws IOException {
    int keyIndex =
        poll.keyType() == KeyType.STREAM ? 0 : poll.keys().indexOf(next.getMessages().get(0).key());
    for (DatabaseKey key : listKeys(database, poll).subList(0, keyIndex)) {
      if (!listPublished(key).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  synchronized void preparePoll(
      int database, RedisPoll poll, String consumerId, @Nullable RedisDelivery recorded)
      throws IOException {
    if (poll.keyType() != KeyType.STREAM) {
      for (DatabaseKey key : listKeys(database, poll)) {
        removeBacklog(key);
      }
      if (recorded != null) {
        pushMessages(database, poll, recorded.getMessages());
      }
    } else if (recorded != null) {
      preparedDelivery = new RedisDelivery(poll, recorded.reply());
    } else if (isCursorRead(poll)) {
      preparedDelivery = readFromCursors(database, poll, consumerId);
    } else {
      for (DatabaseKey key : listKeys(database, poll)) {
        getOrCreateGroupCursor(poll, key, getBacklogEnd(key));
      }
    }
  }

  /** Returns the command to run for a released poll. It neither waits nor sees idle time. */
  synchronized RedisCommand rewritePoll(int database, RedisPoll poll, boolean resp3)
      throws IOException {
    RedisCommand command = poll.command();
    if (poll.keyType() == KeyType.STREAM && !isCursorRead(poll)) {
      for (DatabaseKey key : listKeys(database, poll)) {
        getOrCreateGroupCursor(poll, key, STREAM_START);
      }
    }
    RedisDelivery delivery = preparedDelivery;
    if (delivery != null && delivery.poll().equals(poll)) {
      preparedDelivery = null;
      return isClaim(poll)
          ? LuaReplies.createReply(delivery.reply())
          : LuaReplies.createStreamsReply(delivery.getMessages(), resp3);
    } else if (isClaim(poll)) {
      return command.getLong(3) == 0
          ? command
          : command.withArgument(3, Bytes.ofUtf8(Integer.toString(Integer.MAX_VALUE)));
    }
    return poll.timeoutIndex() < 0
        ? command
        : command.withArgument(
            poll.timeoutIndex(), Bytes.ofUtf8(poll.keyType() == KeyType.STREAM ? "1" : "0.002"));
  }

  private RedisDelivery readFromCursors(int database, RedisPoll poll, String consumerId)
      throws IOException {
    int countIndex = poll.command().findKeyword("COUNT", 0);
    long count =
        countIndex >= 0 && countIndex < poll.command().findKeyword("STREAMS", 0)
            ? poll.command().getLong(countIndex + 1)
            : 0;
    List<Bytes> positions =
        listKeys(database, poll).stream().map(key -> getCursor(consumerId, key)).toList();
    RedisDelivery delivery =
        new RedisDelivery(
            poll,
            server.executeCommand(
                database,
                RedisCommand.of("XREAD", "COUNT", count, "STREAMS", poll.keys(), positions)));
    delivery
        .getMessages()
        .forEach(
            message ->
                cursors.put(
                    new Reader(consumerId, new DatabaseKey(database, message.key())),
                    message.identity()));
    return delivery;
  }

  private void pushMessages(int database, RedisPoll poll, List<RedisPoll.Message> messages)
      throws IOException {
    for (int index = messages.size() - 1; index >= 0; index--) {
      RedisPoll.Message message = messages.get(index);
      DatabaseKey key = new DatabaseKey(database, message.key());
      if (poll.keyType() == KeyType.ZSET) {
        server.executeOnKey("ZADD", key, message.detail(), message.identity());
      } else {
        server.executeOnKey(poll.head() ? "LPUSH" : "RPUSH", key, message.identity());
      }
    }
  }

  private List<StoredValue.Element> listPublished(DatabaseKey key) throws IOException {
    Map<StoredValue.Element, Integer> backlogCounts = new HashMap<>();
    backlogs
        .getOrDefault(key, KeyContent.ABSENT)
        .elements()
        .forEach(element -> backlogCounts.merge(element, 1, Integer::sum));
    List<StoredValue.Element> published = new ArrayList<>();
    for (StoredValue.Element element : KeyContent.readFrom(server, key).elements()) {
      if (backlogCounts.merge(element, -1, Integer::sum) < 0
          && !Placeholders.occursIn(element.value())) {
        published.add(element);
      }
    }
    return published;
  }

  private void removeBacklog(DatabaseKey key) throws IOException {
    KeyContent published =
        new KeyContent(KeyContent.readFrom(server, key).type(), listPublished(key));
    backlogs.remove(key);
    server.executeOnKey("DEL", key);
    published.writeTo(server, key);
  }

  private boolean hasElement(RedisPoll poll, DatabaseKey key, Bytes groupStart) throws IOException {
    return poll.keyType() == KeyType.STREAM
        ? !readEntries(key, getOrCreateGroupCursor(poll, key, groupStart)).isNil()
        : server.executeOnKey("EXISTS", key).asLong() == 1;
  }

  /** Returns the group's last delivered id. A reset destroys the groups created at start-up. */
  private Bytes getOrCreateGroupCursor(RedisPoll poll, DatabaseKey key, Bytes start)
      throws IOException {
    Bytes group = poll.command().getArgument(1);
    if (server.executeOnKey("EXISTS", key).asLong() == 1) {
      for (RedisValue description :
          server
              .executeCommand(key.database(), RedisCommand.of("XINFO", "GROUPS", key.name()))
              .asList()) {
        List<Bytes> properties = description.flattenLeaves();
        if (properties.get(1).equals(group)) {
          return properties.get(properties.lastIndexOf(Bytes.ofUtf8("last-delivered-id")) + 1);
        }
      }
    }
    server.executeCommand(
        key.database(), RedisCommand.of("XGROUP", "CREATE", key.name(), group, start, "MKSTREAM"));
    return start;
  }

  private RedisValue readEntries(DatabaseKey key, Bytes afterId) throws IOException {
    return server.executeCommand(
        key.database(), RedisCommand.of("XREAD", "COUNT", 1, "STREAMS", key.name(), afterId));
  }

  private Bytes getCursor(String consumerId, DatabaseKey key) {
    return cursors.getOrDefault(new Reader(consumerId, key), getBacklogEnd(key));
  }

  private Bytes getBacklogEnd(DatabaseKey key) {
    KeyContent backlog = backlogs.getOrDefault(key, KeyContent.ABSENT);
    return backlog.type() != KeyType.STREAM || backlog.elements().isEmpty()
        ? STREAM_START
        : backlog.elements().get(backlog.elements().size() - 1).name();
  }

  private static boolean isCursorRead(RedisPoll poll) {
    return poll.command().name().equals("XREAD");
  }

  private static boolean isClaim(RedisPoll poll) {
    return poll.command().name().endsWith("CLAIM");
  }

  private static boolean readsPendingEntries(RedisPoll poll, DatabaseKey key) {
    return poll.keyType() == KeyType.STREAM
        && !poll.command().isKeyword(poll.getCursorIndex(key.name()), ">");
  }

  private static List<DatabaseKey> listKeys(int database, RedisPoll poll) {
    return poll.keys().stream().map(name -> new DatabaseKey(database, name)).toList();
  }

  private record Reader(String consumerId, DatabaseKey key) {}
}
