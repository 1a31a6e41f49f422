package io.raceproof.stores.redis.server;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.run.StoredValue;
import io.raceproof.stores.api.Checkpoint;
import io.raceproof.stores.api.ClockSetting;
import io.raceproof.stores.api.PrivateBroker;
import io.raceproof.stores.api.PrivateStore;
import io.raceproof.stores.api.QueuedMessage;
import io.raceproof.stores.api.Seed;
import io.raceproof.stores.api.StoreAddress;
import io.raceproof.stores.api.UnknownRead;
import io.raceproof.stores.redis.model.KeyType;
import io.raceproof.stores.redis.model.RedisClassifier;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisDelivery;
import io.raceproof.stores.redis.model.RedisIdentity;
import io.raceproof.stores.redis.model.RedisPoll;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisSeedHints;
import io.raceproof.stores.redis.model.RedisValue;
import io.raceproof.stores.redis.model.RedissonCommands;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One private Redis server and the proxy in front of it. */
final class RedisStore implements PrivateStore, PrivateBroker {
  private static final int MAX_REMEMBERED_KEY_COUNT = 10_000;

  private final StoreAddress address;
  private final RedisServer server;
  private final ScriptRegistry scripts;
  private final RedisQueues queues;
  private final CommandRewriter rewriter;
  private final RedisProxy proxy;

  /** What snapshots cannot express: the bytes of a binary name, and a stream's type and ids. */
  private final Map<Resource, SnapshotKey> snapshotKeys = new HashMap<>();

  private List<RedisEvent> replayedCommands = List.of();
  private RedissonLocks locks = new RedissonLocks(List.of());

  RedisStore(StoreAddress address, RedisServer server, ScriptRegistry scripts, ProxyLoop loop)
      throws IOException {
    this.address = address;
    this.server = server;
    this.scripts = scripts;
    queues = new RedisQueues(server);
    rewriter = new CommandRewriter(scripts, queues);
    proxy = new RedisProxy(loop, server, rewriter);
  }

  @Override
  public boolean hasExited() {
    return server.hasExited();
  }

  @Override
  public OptionalLong findProcessId() {
    return OptionalLong.of(server.getProcessId());
  }

  @Override
  public long estimateMemoryBytes() {
    return 6L << 20;
  }

  @Override
  public void forgetBuilds() {
    scripts.restartSearch();
  }

  @Override
  public int getPort() {
    return proxy.getPort();
  }

  /** A service's start-up code may send a SELECT before the first run. */
  @Override
  public void prepareOperation(Operation operation) {
    rewriter.addRefusedDatabase(RedisSeedHints.fromBytes(operation.seedHints()).refusedDatabase());
  }

  @Override
  public Seed deriveSeed(List<Event> events, Predicate<Event> replayed) {
    if (snapshotKeys.size() > MAX_REMEMBERED_KEY_COUNT) {
      snapshotKeys.clear();
    }
    List<RedisEvent> selected = new ArrayList<>();
    List<RedisEvent> others = new ArrayList<>();
    List<RedisEvent> commands = RedisEvent.decodeCommands(events);
    for (RedisEvent command : commands) {
      command.hints().scripts().forEach(scripts::addBody);
      (replayed.test(command.event()) ? selected : others).add(command);
    }
    Map<DatabaseKey, KeyImage> images = SeedDerivation.deriveImages(selected, others);
    return new Seed() {
      @Override
      public void resetStores() throws IOException {
        rewriter.setRefusedDatabase(commands);
        loadSeed(images, selected);
      }

      @Override
      public List<UnknownRead> findUnknownReads(List<Event> runEvents) {
        return new UnknownReadFinder(images, selected)
            .findUnknownReads(
                RedisEvent.decodeCommands(runEvents), UndeclaredKeys.findReads(server.readLog()));
      }
    };
  }

  private void loadSeed(Map<DatabaseKey, KeyImage> images, List<RedisEvent> replayed)
      throws IOException {
    replayedCommands = replayed;
    locks = new RedissonLocks(replayed);
    rewriter.beginRun(replayed);
    server.clearLog();
    server.executeCommand(0, RedisCommand.of("FLUSHALL"));
    server.executeCommand(0, RedisCommand.of("SCRIPT", "FLUSH"));
    Map<DatabaseKey, KeyContent> contents = new HashMap<>();
    Set<DatabaseKey> unprobedKeys = RedisEvent.collectKeysWithUnknownTtl(replayed);
    for (Map.Entry<DatabaseKey, KeyImage> entry : images.entrySet()) {
      KeyContent content = entry.getValue().applyTo(KeyContent.ABSENT);
      content.writeTo(server, entry.getKey());
      OptionalLong ttl = entry.getValue().estimateTtlMillis();
      applyTtl(
          entry.getKey(),
          ttl.isEmpty() && unprobedKeys.contains(entry.getKey())
              ? OptionalLong.of(StoreState.Entry.UNKNOWN_TTL_MILLIS)
              : ttl);
      contents.put(entry.getKey(), content);
    }
    queues.beginRun(contents);
  }

  @Override
  public void restoreObservedValues(Event recordedCommand) throws IOException {
    RedisEvent command = RedisEvent.decodeCommand(recordedCommand);
    rewriter.expectCommand(command);
    Map<DatabaseKey, KeyImage> images =
        SeedDerivation.deriveImages(listGuardedCommands(command), List.of());
    images.keySet().removeAll(locks.restoreAvailability(server, command));
    for (Map.Entry<DatabaseKey, KeyImage> entry : images.entrySet()) {
      KeyContent current = KeyContent.readFrom(server, entry.getKey());
      KeyContent restored = entry.getValue().applyTo(current);
      if (!restored.elements().equals(current.elements())) {
        replaceContent(entry.getKey(), restored);
      }
      if (!isWatched(entry.getKey(), command)) {
        applyTtl(entry.getKey(), entry.getValue().getTtlMillis());
      }
    }
    if (command.reply() == RedisValue.Nil.INSTANCE) {
      // Rewriting a watched key aborts the transaction, as another client did in the recording.
      for (Bytes name : command.request().watchedKeys()) {
        replaceContent(
            command.qualifyKey(name), KeyContent.readFrom(server, command.qualifyKey(name)));
      }
    }
  }

  /**
   * Returns {@code command} and, for a WATCH, its task's commands through the transaction. Their
   * values must be written beforehand, since a later write would abort the transaction.
   */
  private List<RedisEvent> listGuardedCommands(RedisEvent command) {
    boolean watch =
        !command.request().transaction()
            && command.request().commands().get(0).name().equals("WATCH");
    return watch ? listThroughTransaction(command) : List.of(command);
  }

  private boolean isWatched(DatabaseKey key, RedisEvent command) {
    return listGuardedCommands(command).size() == 1
        && listThroughTransaction(command).stream()
            .anyMatch(next -> next.request().watchedKeys().contains(key.name()));
  }

  private List<RedisEvent> listThroughTransaction(RedisEvent first) {
    List<RedisEvent> commands = new ArrayList<>(List.of(first));
    for (RedisEvent next : replayedCommands) {
      boolean follows =
          next.getTraceId() == first.getTraceId()
              && first.event().position().label().precedes(next.event().position().label());
      if (follows && !commands.get(commands.size() - 1).request().transaction()) {
        commands.add(next);
      }
    }
    return commands;
  }

  /** Keeps the time to live. Counts as a modification for WATCH even if the key stays absent. */
  private void replaceContent(DatabaseKey key, KeyContent content) throws IOException {
    long realTtlMillis = server.executeOnKey("PTTL", key).asLong();
    server.executeOnKey("SET", key, Placeholders.VALUE);
    server.executeOnKey("DEL", key);
    content.writeTo(server, key);
    if (realTtlMillis > 0) {
      server.executeOnKey("PEXPIRE", key, realTtlMillis);
    }
  }

  private void applyTtl(DatabaseKey key, OptionalLong ttl) throws IOException {
    if (ttl.isPresent() && ttl.getAsLong() < 0) {
      server.executeOnKey("PERSIST", key);
    } else if (ttl.isPresent()) {
      server.executeCommand(
          key.database(),
          rewriter.applyFrozenClock(
              RedisCommand.of("PEXPIRE", key.name(), Math.max(1, ttl.getAsLong()))));
    }
  }

  @Override
  public List<StoreState.Entry> snapshotEntries() throws IOException {
    List<StoreState.Entry> entries = new ArrayList<>();
    for (DatabaseKey key : server.listKeys()) {
      KeyContent content = KeyContent.readFrom(server, key);
      snapshotKeys.put(
          getResource(key),
          new SnapshotKey(key, content.type() == KeyType.STREAM ? content : KeyContent.ABSENT));
      StoredValue value = content.toStoredValue();
      if (!value.elements().isEmpty() && !RedissonCommands.isAuxiliaryKey(key.name().toUtf8())) {
        entries.add(
            new StoreState.Entry(
                getResource(key), locks.maskHolder(key, value), readFrozenTtl(key)));
      }
    }
    return entries;
  }

  @Override
  public Checkpoint createCheckpoint() throws IOException {
    KeyspaceDump dump = KeyspaceDump.readFrom(server);
    Runnable restoreRewriter = rewriter.saveState();
    Runnable restoreQueues = queues.saveState();
    return () -> {
      dump.writeTo(server);
      restoreRewriter.run();
      restoreQueues.run();
    };
  }

  @Override
  public void replaceEntry(StoreState.Entry entry) throws IOException {
    SnapshotKey found = findKey(entry.key());
    KeyContent current = KeyContent.readFrom(server, found.key);
    KeyContent template = current.elements().isEmpty() ? found.stream : current;
    replaceContent(found.key, template.withValue(locks.unmaskHolder(found.key, entry.value())));
    applyTtl(found.key, OptionalLong.of(entry.expiring() ? entry.ttlMillis() : -1));
  }

  @Override
  public void deleteEntry(Resource resource) throws IOException {
    server.executeOnKey("DEL", findKey(resource).key);
  }

  private SnapshotKey findKey(Resource resource) {
    DatabaseKey printable =
        new DatabaseKey(
            RedisIdentity.valueOf(resource.store()).database(), Bytes.ofUtf8(resource.key()));
    return snapshotKeys.getOrDefault(
        getResource(printable), new SnapshotKey(printable, KeyContent.ABSENT));
  }

  private long readFrozenTtl(DatabaseKey key) throws IOException {
    return server.executeOnKey("PTTL", key).asLong() <= 0
        ? 0
        : Math.max(
            1,
            server
                .executeCommand(
                    key.database(), rewriter.applyFrozenClock(RedisCommand.of("PTTL", key.name())))
                .asLong());
  }

  @Override
  public void prepareChoice(String stepKey, @Nullable Event recordedCommand) {
    rewriter.prepareChoice(stepKey, recordedCommand);
  }

  @Override
  public void shiftClock(Duration offset) {
    rewriter.shiftClock();
  }

  @Override
  public void setClock(ClockSetting setting) {
    rewriter.setClock(setting);
  }

  @Override
  public boolean fireExpiry(Resource resource) throws IOException {
    DatabaseKey key = findKey(resource).key;
    return server.executeOnKey("PTTL", key).asLong() > 0
        && server.executeOnKey("DEL", key).asLong() == 1;
  }

  @Override
  public boolean canProceed(Operation command) throws IOException {
    RedisRequest request = RedisRequest.fromBytes(command.request());
    RedisPoll poll =
        request.transaction() ? null : RedisPoll.parseCommand(request.commands().get(0));
    return poll == null || queues.canProceed(getDatabase(command), poll);
  }

  @Override
  public boolean canReceive(Operation poll, Event recordedDelivery) {
    Operation recorded = recordedDelivery.operation();
    if (recorded.protocol() != Protocol.REDIS || getDatabase(recorded) != getDatabase(poll)) {
      return false;
    }
    RedisPoll parsed = parsePoll(poll);
    RedisDelivery delivery = RedisDelivery.fromBytes(recorded.request());
    RedisCommand command = parsed.command();
    RedisCommand original = delivery.poll().command();
    boolean sameReader =
        parsed.keyType() != KeyType.STREAM
            ? parsed.keyType() == delivery.poll().keyType()
            : command.name().equals(original.name())
                && (command.name().equals("XREAD")
                    || (command.getArgument(1).equals(original.getArgument(1))
                        && command.hasKeyword(">", 0) == original.hasKeyword(">", 0)));
    return sameReader
        && delivery.getMessages().stream()
            .allMatch(message -> parsed.keys().contains(message.key()));
  }

  @Override
  public boolean hasMessage(Operation poll, String consumerId) throws IOException {
    return queues.hasMessage(getDatabase(poll), parsePoll(poll), consumerId);
  }

  /** A pop from several keys takes the first one that has an element. */
  @Override
  public boolean canDeliver(Operation poll, String consumerId, QueuedMessage message)
      throws IOException {
    return PrivateBroker.super.canDeliver(poll, consumerId, message)
        && !queues.hasPreferredMessage(
            getDatabase(poll),
            parsePoll(poll),
            RedisDelivery.fromBytes(message.entry().operation().request()));
  }

  @Override
  public void preparePoll(Operation poll, String consumerId, @Nullable Event recordedDelivery)
      throws IOException {
    queues.preparePoll(
        getDatabase(poll),
        parsePoll(poll),
        consumerId,
        recordedDelivery == null
            ? null
            : RedisDelivery.fromBytes(recordedDelivery.operation().request()));
  }

  @Override
  public void repeatBroadcast(Event delivery) throws IOException {
    for (RedisPoll.Message message :
        RedisDelivery.fromBytes(delivery.operation().request()).getMessages()) {
      server.executeCommand(0, RedisCommand.of("PUBLISH", message.key(), message.identity()));
    }
  }

  @Override
  public void close() throws IOException {
    try (server) {
      proxy.close();
    }
  }

  private Resource getResource(DatabaseKey key) {
    return RedisClassifier.createResource(
        new RedisIdentity(address.host() + ":" + address.port(), key.database()).toString(),
        key.name());
  }

  private static RedisPoll parsePoll(Operation poll) {
    return RedisPoll.of(RedisRequest.fromBytes(poll.request()).commands().get(0));
  }

  private static int getDatabase(Operation operation) {
    return RedisIdentity.valueOf(operation.target()).database();
  }

  private record SnapshotKey(DatabaseKey key, KeyContent stream) {}
}
