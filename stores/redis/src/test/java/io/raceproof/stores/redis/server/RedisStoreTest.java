package io.raceproof.stores.redis.server;

import static io.raceproof.stores.redis.server.RecordingClient.createPendingOperation;
import static io.raceproof.stores.redis.server.RecordingClient.parseCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.payload.DisplayText;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.stores.api.Checkpoint;
import io.raceproof.stores.api.QueuedMessage;
import io.raceproof.stores.api.Seed;
import io.raceproof.stores.api.StoreAddress;
import io.raceproof.stores.api.StoreEnvironment;
import io.raceproof.stores.api.StoreSet;
import io.raceproof.stores.api.UnknownRead;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisScripts;
import io.raceproof.testsupport.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RedisStoreTest {
  private static final String UNLOCK =
      "if redis.call('GET', KEYS[1]) == ARGV[1] then return redis.call('DEL', KEYS[1]) end return 0";
  private static final Resource LOCK = new Resource(RecordingClient.STORE, "lock", "");

  @TempDir Path directory;
  private StoreSet stores;
  private RedisStore store;
  private RecordingClient client;

  @BeforeEach
  void startServer() throws Exception {
    String classPath =
        Path.of(getClass().getProtectionDomain().getCodeSource().getLocation().toURI()).toString();
    ServiceEntry service =
        new ServiceEntry(
            List.of("java", "-cp", classPath, "Shop"),
            Map.of(),
            directory.toString(),
            null,
            null,
            Duration.ZERO,
            Map.of());
    stores = new StoreSet(new StoreEnvironment(directory, Map.of("shop", service)));
    client = new RecordingClient(stores);
    store = (RedisStore) stores.getServer(createPendingOperation("PING"));
  }

  @AfterEach
  void stopServer() throws IOException {
    client.close();
    stores.close();
  }

  @Test
  void explainsAnOperationOfAWriterWithoutTheAgent() throws IOException {
    Event recorded = client.recordCommand("SET stock 9");
    Operation operation = recorded.operation();
    Event emitted =
        recorded.withOperation(
            new Operation(
                operation.protocol(),
                "redis://0123456789abcdef/0",
                operation.request(),
                operation.response(),
                operation.completion()));

    assertThatThrownBy(
            () ->
                stores.beginJob(List.of(new Trace(emitted.position().traceId(), List.of(emitted)))))
        .isInstanceOf(SandboxException.class)
        .hasMessageContaining("only the agent records");
  }

  @Test
  void unusedServerOfManyKeepsItsConnectionsAndIsEmptyAtItsNextUse() throws IOException {
    client.sendCommand("SET stock 9");
    for (int port = 7000; port < 7008; port++) {
      stores.startStore(new StoreAddress(Protocol.REDIS, "10.0.0.6", port, Set.of()));
    }

    assertThat(stores.beginJob(List.of())).as("a connection was lost").isFalse();

    assertThat(stores.listIdleProcessIds()).hasSize(9);
    assertThat(stores.snapshotState().entries()).isEmpty();

    stores.canProceed(createPendingOperation("GET stock"));

    assertThat(stores.listIdleProcessIds()).hasSize(8);
    assertThat(client.sendCommand("INCR stock")).isEqualTo("1");
    assertThat(stores.snapshotState().entries()).hasSize(1);
  }

  @Test
  void refusesADatabaseAsProductionDidBeforeTheFirstRun() throws IOException {
    client.setRefusedDatabase(20);
    client.recordCommand("GET stock");

    stores.deriveSeed(client.takeTraces(), event -> true);

    assertThat(client.sendCommand("SELECT 20")).contains("out of range");
    assertThat(client.sendCommand("SELECT 19")).isEqualTo("OK");
  }

  @Test
  void seedsAnUnknownTimeToLiveOnlyIfNoCommandRevealsIt() throws IOException {
    client.sendCommand("MSET probed 1 unprobed 2");
    client.recordCommand("GET probed");
    client.stopTtlProbes();
    client.recordCommand("GET probed");
    client.recordCommand("GET unprobed");

    stores.deriveSeed(client.takeTraces(), event -> true).resetStores();

    assertThat(stores.snapshotState().entries())
        .hasSize(2)
        .filteredOn(StoreState.Entry::hasUnknownTtl)
        .map(entry -> entry.key().key())
        .containsExactly("unprobed");
  }

  @Test
  void checkpointRestoresWhatASnapshotOmits() throws IOException {
    client.recordCommand("GET stock");
    Seed seed = stores.deriveSeed(client.takeTraces(), event -> true);
    seed.resetStores();
    client.sendCommand("HSET order total 5 customer ann");
    client.sendCommand("XADD events 7-1 status paid");
    client.sendCommand("XGROUP CREATE events billing 7-1");
    client.sendCommand("SET lock a PX 1500");
    StoreState expected = stores.snapshotState();
    Checkpoint checkpoint = stores.createCheckpoint();
    seed.resetStores();
    client.sendCommand("SET surplus 1");

    checkpoint.restoreState();

    assertThat(stores.snapshotState()).isEqualTo(expected);
    assertThat(client.sendCommand("HKEYS order")).containsSubsequence("total", "customer");
    assertThat(client.sendCommand("XINFO GROUPS events")).contains("billing", "7-1");
    assertThat(client.sendCommand("PTTL lock")).isEqualTo("1500");
  }

  /** A real second is one millisecond of a frozen time to live. */
  @Test
  void checkpointKeepsATimeToLiveWhileRealTimePasses() throws IOException, InterruptedException {
    client.recordCommand("GET stock");
    stores.deriveSeed(client.takeTraces(), event -> true).resetStores();
    client.sendCommand("SET lock a PX 1500");
    Checkpoint checkpoint = stores.createCheckpoint();
    Thread.sleep(1_000);

    checkpoint.restoreState();

    assertThat(client.sendCommand("PTTL lock")).isEqualTo("1500");
  }

  @Test
  void forwardsValuesLargerThanTheSocketBuffers() throws IOException {
    String value = "0123456789abcdef".repeat(1 << 19);

    client.sendCommand(RedisCommand.of("SET", "document", value));

    assertThat(
            client.sendCommand(RedisCommand.of("GET", "document")).asBytes().toUtf8().equals(value))
        .isTrue();
  }

  @Test
  void acceptsAnyCredentialsAndSnapshotsEachDatabase() throws IOException {
    assertThat(client.sendCommand("AUTH secret")).isEqualTo("OK");
    assertThat(client.sendCommand("HELLO 3 AUTH shop secret SETNAME pool")).contains("proto, 3");
    client.sendCommand("SELECT 3");
    client.sendCommand("XADD events * status paid");
    assertThat(stores.snapshotState().entries())
        .singleElement()
        .satisfies(
            entry -> {
              assertThat(entry.key())
                  .isEqualTo(new Resource("redis://10.0.0.5:6379/3", "events", ""));
              assertThat(DisplayText.describeValue(entry.value()))
                  .isEqualTo("[{\"status\":\"paid\"}]");
            });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET lock a PX 1",
        "PSETEX lock 1 a",
        "PEXPIRE lock 1",
        "EXPIREAT lock 5",
        "EVAL redis.call('pexpire',KEYS[1],1) 1 lock"
      })
  void keyExpiresOnlyWhenFired(String command) throws Exception {
    client.sendCommand("SET lock a");
    assertThat(stores.fireExpiry(LOCK)).isFalse();
    client.sendCommand(command);
    Thread.sleep(20);
    assertThat(client.sendCommand("PTTL lock")).isEqualTo("1");
    assertThat(stores.fireExpiry(LOCK)).isTrue();
    assertThat(client.sendCommand("GET lock")).isEqualTo("(nil)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SET k 1", "HSET k a 1 b 2", "SADD k a b", "ZADD k 2 a 1 b", "RPUSH k b a b"})
  void recreatesADeletedEntryWithItsTimeToLive(String command) throws IOException {
    client.sendCommand(command);
    client.sendCommand("EXPIRE k 30");
    String type = client.sendCommand("TYPE k");
    StoreState.Entry entry = stores.snapshotState().entries().get(0);
    assertThat(entry.ttlMillis()).isEqualTo(30_000);

    stores.deleteEntry(entry.key());
    assertThat(stores.snapshotState().entries()).isEmpty();
    stores.replaceEntry(entry);
    assertThat(stores.snapshotState().entries()).containsExactly(entry);
    assertThat(client.sendCommand("TYPE k")).isEqualTo(type);
  }

  @Test
  void replacesTheEntriesOfAStream() throws IOException {
    client.sendCommand("XADD events 5-1 status new");
    client.sendCommand("XADD events 5-2 status paid");
    StoreState.Entry entry = stores.snapshotState().entries().get(0);
    String expected = client.sendCommand("XRANGE events - +");
    client.sendCommand("XDEL events 5-2");

    stores.replaceEntry(entry);
    assertThat(client.sendCommand("XRANGE events - +")).isEqualTo(expected);
  }

  @Test
  void seedsATimeToLiveThatAnUnrecordedRequestSet() throws IOException {
    client.sendCommand("SET hits 3 EX 10");
    client.recordCommand("GET hits");
    client.recordCommand("INCR hits");

    resetToRecording();
    assertThat(client.sendCommand("TTL hits")).isEqualTo("10");
  }

  @Test
  void seedsARetriedCounterWithoutAnotherActorsRelease() throws IOException {
    client.sendCommand("SET free 0");
    client.switchTrace(1);
    client.recordCommand("DECR free");
    client.recordCommand("INCR free");
    client.switchTrace(2);
    client.recordCommand("INCR free");
    client.switchTrace(1);
    client.recordCommand("DECR free");

    resetToRecording();
    assertThat(client.sendCommand("GET free")).isEqualTo("0");
  }

  @Test
  void seedsACounterLockAsItsLastAttemptFoundIt() throws IOException {
    client.sendCommand("INCR guard");
    client.recordCommand("INCR guard");
    client.recordCommand("DECR guard");
    client.sendCommand("DECR guard");
    client.recordCommand("INCR guard");
    client.recordCommand("GET total");
    client.recordCommand("DECR guard");

    resetToRecording();
    assertThat(client.sendCommand("INCR guard")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INCR count", "DECRBY count 2", "SET item 1;DECR count"})
  void seedsARepeatedIncrementThatIsNoRetryAsItsFirstCommandFoundIt(String commandsBetween)
      throws IOException {
    client.sendCommand("SET count 5");
    client.recordCommand("INCR count");
    for (String command : commandsBetween.split(";", -1)) {
      client.recordCommand(command);
    }
    client.sendCommand("SET count 50");
    client.recordCommand("INCR count");

    resetToRecording();
    assertThat(client.sendCommand("GET count")).isEqualTo("5");
  }

  @Test
  void findsOnlyTheLeaseThatElapsed() throws IOException {
    client.recordCommand("SET lock a NX PX 50");
    client.recordCommand("DEL lock");
    client.advanceClock(Duration.ofMillis(60));
    Event holder = client.recordCommand("SET lock b NX PX 50");
    client.advanceClock(Duration.ofMillis(60));
    stores.fireExpiry(LOCK);
    client.switchTrace(2);
    Event successor = client.recordCommand("SET lock c NX PX 50");
    assertThat(StoreSet.findExpiries(client.takeTraces()))
        .singleElement()
        .satisfies(
            expiry -> {
              assertThat(expiry.setBy()).isEqualTo(holder.getId());
              assertThat(expiry.observedBy()).isEqualTo(successor.getId());
            });
  }

  @Test
  void findsNoExpiryOfALeaseThatIsStillHeld() throws IOException {
    client.recordCommand("SET lock a NX PX 50");
    client.advanceClock(Duration.ofSeconds(1));
    client.recordCommand("SET lock b NX PX 50");
    assertThat(StoreSet.findExpiries(client.takeTraces())).isEmpty();
  }

  @Test
  void seedsASpinLockAsFreeAndKnowsItsScriptedRelease() throws IOException {
    RedisRequest unlock = RedisRequest.of(RedisCommand.of("EVAL", UNLOCK, 1, "lock", "a"));
    client.sendCommand("SET lock other");
    client.recordCommand("SET lock a NX");
    client.sendCommand("DEL lock");
    client.recordCommand("SET lock a NX");
    client.recordRequest(unlock, false);
    Seed seed = resetToRecording();
    client.recordCommand("SET lock a NX");
    assertThat(new RedisDriver().describeResult(client.recordRequest(unlock, false)))
        .isEqualTo("1");
    assertThat(seed.findUnknownReads(client.takeEvents())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "RPUSH mutex, BLPOP mutex 1, LLEN",
    "RPUSH mutex, LPOP mutex, LLEN",
    "SADD mutex, SPOP mutex, SCARD",
    "ZADD mutex 1, ZPOPMIN mutex, ZCARD"
  })
  void seedsOneTokenOfAMutexThatOthersPassedOn(String release, String acquire, String count)
      throws IOException {
    for (boolean withPreImage : List.of(true, false)) {
      client.sendCommand("FLUSHALL");
      for (int traceId = 1; traceId <= 2; traceId++) {
        client.switchTrace(traceId);
        client.sendCommand(release + " token" + traceId);
        client.recordRequest(RedisRequest.of(RecordingClient.parseCommand(acquire)), withPreImage);
        client.recordCommand("SET balance 5");
      }
      Seed seed = resetToRecording();

      assertThat(new RedisDriver().describeResult(client.recordCommand(acquire)))
          .contains("token1");
      if (withPreImage) {
        assertThat(client.sendCommand(count + " mutex")).isEqualTo("0");
        assertThat(seed.findUnknownReads(client.takeEvents())).isEmpty();
      } else {
        assertThat(new RedisDriver().describeResult(client.recordCommand(acquire)))
            .doesNotContain("token");
        assertThat(seed.findUnknownReads(client.takeEvents())).anyMatch(read -> !read.incidental());
      }
    }
  }

  @Test
  void seedsBothTokensThatWereHeldTogether() throws IOException {
    client.sendCommand("RPUSH permits a b");
    client.recordCommand("LPOP permits");
    client.switchTrace(2);
    client.recordCommand("LPOP permits");
    client.switchTrace(1);
    client.recordCommand("RPUSH permits a");

    resetToRecording();
    assertThat(client.sendCommand("LRANGE permits 0 -1")).isEqualTo("[a, b]");
  }

  @Test
  void seedsTheValueThatTheLaterRequestRead() throws IOException {
    client.sendCommand("SET stock 2");
    client.recordCommand("GET stock");
    client.sendCommand("DECR stock");
    client.switchTrace(2);
    client.recordCommand("GET stock");
    client.recordCommand("DECR stock");
    resetToRecording();
    assertThat(client.sendCommand("GET stock")).isEqualTo("1");
  }

  @Test
  @KnownBug("unrevealed-value")
  void replaysAReadBeforeABlindWriteWithoutAPreImage() throws IOException {
    client.sendCommand("SET price 100");
    client.recordCommand("SET price 120");
    client.recordCommand("GET price");
    Seed seed = resetToRecording();
    client.recordCommand("GET price");

    // An unknown read without placeholders allows no experiment, so its verdict is inconclusive.
    assertThat(seed.findUnknownReads(client.takeEvents()))
        .noneMatch(read -> read.placeholders().isEmpty());
  }

  @Test
  void otherTracesSupplyKeysAndUnrecordedKeysAreUnknown() throws IOException {
    client.sendCommand("MSET limit 500 discount 10");
    client.recordCommand("GET limit");
    Seed seed = stores.deriveSeed(client.takeTraces(), event -> false);
    seed.resetStores();
    assertThat(new RedisDriver().describeResult(client.recordCommand("GET limit")))
        .isEqualTo("500");
    client.recordCommand("GET discount");
    client.recordCommand("INCR refusals");
    assertThat(seed.findUnknownReads(client.takeEvents()))
        .map(read -> read.resource().key() + " " + read.incidental())
        .containsExactly("discount false", "refusals true");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredValuesRepeatATransactionsOutcome(boolean aborted) throws IOException {
    client.sendCommand("SET stock 9");
    client.recordCommand("GET stock");
    client.sendCommand("SET stock 4");
    client.recordCommand("WATCH stock");
    client.recordCommand("GET stock");
    client.sendCommand(aborted ? "DECR stock" : "PING");
    client.recordRequest(
        new RedisRequest(
            List.of(parseCommand("SET stock 3")), true, List.of(Bytes.ofUtf8("stock"))),
        false);
    List<Trace> traces = client.takeTraces();
    stores.deriveSeed(traces, event -> true).resetStores();
    for (Event recorded : traces.get(0).events()) {
      store.restoreObservedValues(recorded);
      assertThat(
              client
                  .recordRequest(RedisRequest.fromBytes(recorded.operation().request()), false)
                  .operation())
          .isEqualTo(recorded.operation());
    }
  }

  @Test
  void loopbackServersOfDifferentMachinesAreNotOneStore() throws IOException {
    for (int networkId : List.of(1, 2)) {
      client.switchNetwork(networkId);
      client.recordCommand("GET stock");
    }
    Seed seed = resetToRecording();
    client.recordCommand("GET stock");
    assertThat(seed.findUnknownReads(client.takeEvents()))
        .map(UnknownRead::reason)
        .singleElement()
        .asString()
        .contains("different machines");
  }

  @Test
  void findsScriptsThatAnotherProcessLoaded() throws IOException {
    Files.writeString(directory.resolve("answer.lua"), "return 42\n");
    Seed seed = resetToRecording();
    assertThat(
            client.sendCommand(
                "EVALSHA " + RedisScripts.computeDigest(Bytes.ofUtf8("return 42")) + " 0"))
        .isEqualTo("42");
    assertThat(
            client.sendCommand(
                "EVALSHA " + RedisScripts.computeDigest(Bytes.ofUtf8(UNLOCK)) + " 1 lock a"))
        .isEqualTo("0");
    client.recordCommand("EVALSHA " + "f".repeat(40) + " 0");
    assertThat(seed.findUnknownReads(client.takeEvents()))
        .map(UnknownRead::reason)
        .singleElement()
        .asString()
        .contains("Lua script fff");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BLPOP orders 0", "BRPOP orders 0", "BLMOVE orders active LEFT RIGHT 0"})
  void listConsumerSkipsTheBacklog(String pollLine) throws IOException {
    client.sendCommand("RPUSH orders old old old");
    Event delivery = client.recordDelivery(pollLine);
    client.recordCommand("RPUSH orders new");
    resetToRecording();
    Operation poll = createPendingOperation(pollLine);
    assertThat(store.hasMessage(poll, "consumer")).isFalse();
    assertThat(client.sendCommand("RPUSH orders new")).isEqualTo("3");
    assertThat(store.canReceive(poll, delivery)).isTrue();
    assertThat(store.canReceive(createPendingOperation("LPOP refunds"), delivery)).isFalse();
    store.preparePoll(poll, "consumer", delivery);
    assertThat(client.sendCommand(pollLine)).contains("old");
    assertThat(store.hasMessage(poll, "consumer")).isTrue();
    store.preparePoll(poll, "consumer", null);
    assertThat(client.sendCommand(pollLine)).contains("new");
    assertThat(store.canProceed(poll)).isFalse();
    assertThat(client.sendCommand(pollLine)).isEqualTo("(nil)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "XREAD BLOCK 0 STREAMS events $",
        "XREAD COUNT 5 STREAMS events 9999999999999-0",
        "XREADGROUP GROUP workers one BLOCK 0 STREAMS events >"
      })
  void streamConsumerReceivesEachEntryOnceInEveryRun(String pollLine) throws IOException {
    Seed seed = resetToRecording();
    Operation poll = createPendingOperation(pollLine);
    for (String protocolVersion : List.of("2", "3")) {
      client.sendCommand("HELLO " + protocolVersion);
      seed.resetStores();
      assertThat(store.hasMessage(poll, "consumer")).isFalse();
      String entryId = client.sendCommand("XADD events * status paid");
      assertThat(store.hasMessage(poll, "consumer")).isTrue();
      store.preparePoll(poll, "consumer", null);
      assertThat(client.sendCommand(pollLine))
          .contains(entryId)
          .isEqualTo(client.sendCommand("XREAD STREAMS events 0"));
      assertThat(store.hasMessage(poll, "consumer")).isFalse();
      store.preparePoll(poll, "consumer", null);
      assertThat(client.sendCommand(pollLine)).isEqualTo("(nil)");
    }
  }

  @Test
  void streamEntriesKeepTheirRecordedIds() throws IOException {
    String pollLine = "XREADGROUP GROUP workers one COUNT 10 STREAMS events >";
    client.sendCommand("XGROUP CREATE events workers $ MKSTREAM");
    client.sendCommand("XADD events 7-7 status created");
    client.recordCommand("XADD events * status paid");
    Event delivery = client.recordDelivery(pollLine);
    resetToRecording();
    store.preparePoll(createPendingOperation(pollLine), "consumer", delivery);
    assertThat(client.sendCommand(pollLine))
        .isEqualTo("[[events, [[7-7, [status, created]], [7-8, [status, paid]]]]]");
    assertThat(client.sendCommand("XADD events * status paid")).isEqualTo("7-8");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "redis.call('get',KEYS[1]..':limit'); true",
        "redis.pcall('incr','count'); true",
        "redis.call('get','known'); false",
        "redis.call('set','own',1)redis.call('get','own'); false",
        "redis.call('rpush','log',1)redis.call('publish','news',1); false"
      })
  void doubtsOnlyAScriptsReadOfAnUndeclaredAndUnrecordedKey(String script, boolean unknown)
      throws IOException {
    client.recordCommand("GET guests");
    client.recordCommand("GET known");
    Seed seed = resetToRecording();
    client.recordCommand("EVAL " + script + " 1 guests");

    assertThat(seed.findUnknownReads(client.takeEvents())).hasSize(unknown ? 1 : 0);
    seed.resetStores();
    client.recordCommand("EVAL redis.call('get',KEYS[1]) 1 guests");
    assertThat(seed.findUnknownReads(client.takeEvents())).isEmpty();
  }

  @Test
  void advancesTheTimeWithEachReadingAndEquallyInEachRun() throws IOException {
    client.recordCommand("GET price");
    Seed seed = resetToRecording();
    List<String> times =
        List.of(
            client.sendCommand("TIME"), client.sendCommand("EVAL return(redis.call('time')) 0"));

    assertThat(times).containsExactly("[1700000000, 1]", "[1700000000, 2]");
    seed.resetStores();
    assertThat(client.sendCommand("TIME")).isEqualTo(times.get(0));
    stores.shiftClocks(Duration.ofSeconds(1));
    assertThat(client.sendCommand("TIME")).isNotIn(times);
  }

  @Test
  void timeFollowsAnExperimentsClockUntilTheNextReset() throws IOException {
    client.recordCommand("GET price");
    Seed seed = resetToRecording();

    stores.setClockOffsets(Duration.ofSeconds(60));
    assertThat(client.sendCommand("TIME")).startsWith("[1700000060,");
    stores.fixClocks(Instant.ofEpochSecond(1_800_000_000));
    assertThat(client.sendCommand("EVAL return(redis.call('time')) 0")).startsWith("[1800000060,");
    seed.resetStores();
    assertThat(client.sendCommand("TIME")).startsWith("[1700000000,");
  }

  @Test
  void deliversFromTheFirstKeyOfAPopThatHasAMessage() throws IOException {
    String poll = "BLPOP high low 1";
    client.sendCommand("RPUSH low paid");
    Event delivery = client.recordDelivery(poll);
    resetToRecording();
    QueuedMessage message = new QueuedMessage(delivery, client.recordCommand("RPUSH low paid"));

    assertThat(store.canDeliver(createPendingOperation(poll), "worker", message)).isTrue();
    client.sendCommand("RPUSH high created");
    assertThat(store.canDeliver(createPendingOperation(poll), "worker", message)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SRANDMEMBER set",
        "SRANDMEMBER set -3",
        "SPOP set",
        "SPOP set 2",
        "HRANDFIELD hash",
        "ZRANDMEMBER zset 2",
        "EVAL return(redis.call('spop',KEYS[1])) 1 set"
      })
  void choosesByTheStepUnlessTheRecordingShowsAChoice(String command) throws IOException {
    Set<String> choices = new HashSet<>();
    for (int step = 0; step < 8; step++) {
      fillCollections("step " + step, null);
      Event recorded = client.recordCommand(command);
      String choice = new RedisDriver().describeResult(recorded);
      choices.add(choice);
      fillCollections("step " + step, null);
      assertThat(client.sendCommand(command)).isEqualTo(choice);
      fillCollections("another step", recorded);
      assertThat(client.sendCommand(command).split("\\W+")).containsOnly(choice.split("\\W+"));
      assertThat(client.sendCommand("SCARD set").equals("20"))
          .isEqualTo(!command.matches("(?i).*spop.*"));
    }
    assertThat(choices).hasSizeGreaterThan(1);
  }

  @ParameterizedTest
  @CsvSource({
    "RPUSH k a, LLEN k, true, 1",
    "RPUSH k a, LLEN k, false, 2",
    "INCR k, GET k, true, 1",
    "DECRBY k 5, GET k, true, -5",
    "HINCRBY k f 1, HGET k f, true, 1",
    "INCR k, GET k, false, 2"
  })
  void ordersOverlappingWritesByTheirReplies(
      String write, String read, boolean overlapping, String expected) throws IOException {
    client.sendCommand(write);
    client.recordCommand(write);
    client.switchTrace(0);
    // The second command starts 1 or 50 microseconds before the first, and each lasts 1.
    client.advanceClock(Duration.ofNanos(overlapping ? -11_000 : -60_000));
    client.recordCommand(write);

    resetToRecording();

    assertThat(client.sendCommand(read)).isEqualTo(expected);
  }

  private void fillCollections(String stepKey, Event recorded) throws IOException {
    for (int index = 0; index < 20; index++) {
      client.sendCommand("SADD set m" + index);
      client.sendCommand("HSET hash m" + index + " 1");
      client.sendCommand("ZADD zset 1 m" + index);
    }
    store.prepareChoice(stepKey, recorded);
  }

  private Seed resetToRecording() throws IOException {
    Seed seed = stores.deriveSeed(client.takeTraces(), event -> true);
    seed.resetStores();
    return seed;
  }
}
