package io.raceproof.stores.redis.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.io.Directories;
import io.raceproof.stores.api.Seed;
import io.raceproof.stores.api.StoreEnvironment;
import io.raceproof.stores.api.StoreSet;
import io.raceproof.stores.api.UnknownRead;
import io.raceproof.stores.redis.model.Cell;
import io.raceproof.stores.redis.model.KeyEffect;
import io.raceproof.stores.redis.model.RedisRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Assume;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.lifecycle.AfterProperty;
import net.jqwik.api.lifecycle.BeforeProperty;
import net.jqwik.api.statistics.Statistics;

/**
 * Records random commands against a real server in a random state, and replays them from the seed.
 */
class SeedingPropertyTest {
  private static final String ANY_TYPE = "DEL $k,EXISTS $k,EXPIRE $k 100,TTL $k,RENAME $k $k,";
  private static final List<String> WRITES =
      List.of(
          "SET $k $n,SETEX $k 50 $n",
          "HSET $k $f $n",
          "SADD $k $f",
          "ZADD $k $n $f",
          "RPUSH $k $f");
  private static final List<String> COMMANDS =
      List.of(
          "GET $k,MGET $k $k,SET $k $n NX,SET $k $n XX,SET $k $n GET,SETNX $k $n,GETSET $k $n,GETDEL $k,INCR $k,DECRBY $k $n,MSET $k $n $k $n,MSETNX $k $n,DEL $k $k,STRLEN $k",
          "HGET $k $f,HMGET $k $f $f,HGETALL $k,HKEYS $k,HLEN $k,HEXISTS $k $f,HSET $k $f $n $f $n,HSETNX $k $f $n,HINCRBY $k $f $n,HDEL $k $f,HVALS $k",
          "SISMEMBER $k $f,SMISMEMBER $k $f $f,SMEMBERS $k,SCARD $k,SADD $k $f $f,SREM $k $f,SMOVE $k $k $f",
          "ZSCORE $k $f,ZCARD $k,ZRANGE $k 0 -1 WITHSCORES,ZRANGE $k $i $i WITHSCORES,ZRANGEBYSCORE $k 0 $n WITHSCORES,ZRANGE $k 0 -1,ZADD $k NX $n $f,ZINCRBY $k $n $f,ZREM $k $f,ZPOPMIN $k,ZPOPMAX $k 2,ZCOUNT $k 0 $n",
          "LPUSH $k $f $f,LPUSHX $k $f,LLEN $k,LRANGE $k 0 -1,LRANGE $k $i $i,LINDEX $k $i,LPOP $k,RPOP $k,LPOP $k 2,RPOPLPUSH $k $k,LMOVE $k $k LEFT RIGHT,LREM $k 1 $f");

  private final RedisDriver driver = new RedisDriver();
  private Path directory;
  private StoreSet stores;
  private RecordingClient client;

  @BeforeProperty
  void startServer() throws IOException {
    directory = Files.createTempDirectory("seeding");
    stores = new StoreSet(new StoreEnvironment(directory, Map.of()));
    client = new RecordingClient(stores);
  }

  @AfterProperty
  void stopServer() throws IOException {
    client.close();
    stores.close();
    Directories.deleteTree(directory);
  }

  @Property(tries = 500)
  void replayRepeatsEveryReplyUntilAnUnknownRead(@ForAll("createWorkloads") Workload workload)
      throws IOException {
    List<Event> recorded = recordWorkload(workload.setUp, workload.commands, false);
    assumeNoIncrementFromZero(recorded);
    int checkedCount = checkReplay(deriveSeed(recorded), recorded);
    Statistics.collect(checkedCount == recorded.size());
    Statistics.coverage(
        coverage -> coverage.check(true).percentage((Predicate<Double>) share -> share > 50));
  }

  @Property(tries = 500)
  void reorderedRunMatchesTheRealStateUntilAnUnknownRead(
      @ForAll("createWorkloads") Workload workload, @ForAll long orderSeed) throws IOException {
    List<Event> recorded = recordWorkload(workload.setUp, workload.commands, false);
    assumeNoIncrementFromZero(recorded);
    checkReplay(
        deriveSeed(recorded),
        recordWorkload(workload.setUp, shuffleLines(workload.commands, orderSeed), false));
  }

  @Property(tries = 200)
  void preImagesMakeEveryOrderExact(
      @ForAll("createWorkloads") Workload workload, @ForAll long orderSeed) throws IOException {
    Seed seed = deriveSeed(recordWorkload(workload.setUp, workload.commands, true));
    List<Event> expected =
        recordWorkload(workload.setUp, shuffleLines(workload.commands, orderSeed), false);
    assertThat(checkReplay(seed, expected)).isEqualTo(expected.size());
  }

  /** In the seed, which lacks {@code b}, the removal deletes the key and its time to live. */
  @Example
  void ttlIsUnknownAfterARemovalFromAPartlyKnownCollection() throws IOException {
    for (List<String> lines :
        List.of(
            List.of("ZADD first 1 a 1 b", "ZREM first a", "ZADD first 1 a"),
            List.of("SADD first a b", "SREM first a", "SADD first a"),
            List.of("HSET first a 1 b 1", "HDEL first a", "HSET first a 1"))) {
      List<Event> recorded =
          recordWorkload(
              lines.subList(0, 1),
              List.of("EXPIRE first 100", lines.get(1), lines.get(2), "TTL first"),
              false);
      assertThat(checkReplay(deriveSeed(recorded), recorded)).as("%s", lines).isEqualTo(3);
    }
  }

  /**
   * Runs the commands of {@code expected} from {@code seed}; returns how many replies it checked.
   */
  private int checkReplay(Seed seed, List<Event> expected) throws IOException {
    seed.resetStores();
    for (Event event : expected) {
      client.recordRequest(RedisRequest.fromBytes(event.operation().request()), false);
    }
    List<Event> actual = client.takeEvents();
    Set<EventId> unknown =
        seed.findUnknownReads(actual).stream()
            .map(UnknownRead::command)
            .collect(Collectors.toSet());
    int index = 0;
    for (; index < actual.size() && !unknown.contains(actual.get(index).getId()); index++) {
      assertThat(describeExchange(actual.get(index)))
          .isEqualTo(describeExchange(expected.get(index)));
    }
    return index;
  }

  private String describeExchange(Event event) {
    String command = driver.describeOperation(event);
    String result = driver.describeResult(event);
    if (command.matches("(SMEMBERS|HKEYS|HVALS|HGETALL) .*")) {
      result =
          Pattern.compile(command.startsWith("HGETALL") ? "\\w+, \\w+" : "\\w+")
              .matcher(result)
              .results()
              .map(match -> match.group())
              .sorted()
              .toList()
              .toString();
    }
    return command + " -> " + result;
  }

  /** An increment cannot tell an absent counter from 0, and is seeded with 0. */
  private static void assumeNoIncrementFromZero(List<Event> recorded) {
    Assume.that(
        RedisEvent.decodeCommands(recorded).stream()
            .flatMap(event -> event.findEffects().stream())
            .noneMatch(
                effect ->
                    effect instanceof KeyEffect.CellAccess cell
                        && cell.before().equals(Cell.ZERO)));
  }

  private Seed deriveSeed(List<Event> recorded) throws IOException {
    return stores.deriveSeed(List.of(new Trace(1, recorded)), event -> true);
  }

  private List<Event> recordWorkload(
      List<String> setUp, List<String> commands, boolean withPreImages) throws IOException {
    client.sendCommand("FLUSHALL");
    for (String line : setUp) {
      client.sendCommand(line);
    }
    for (String line : commands) {
      client.recordRequest(RedisRequest.of(RecordingClient.parseCommand(line)), withPreImages);
    }
    return client.takeEvents();
  }

  private static List<String> shuffleLines(List<String> lines, long seed) {
    List<String> shuffled = new ArrayList<>(lines);
    Collections.shuffle(shuffled, new Random(seed));
    return shuffled;
  }

  @Provide
  Arbitrary<Workload> createWorkloads() {
    return Arbitraries.integers()
        .between(0, WRITES.size() - 1)
        .flatMap(
            typeIndex ->
                Combinators.combine(
                        createLines(WRITES.get(typeIndex)),
                        createLines(
                            ANY_TYPE + WRITES.get(typeIndex) + "," + COMMANDS.get(typeIndex)))
                    .as(Workload::new));
  }

  private static Arbitrary<List<String>> createLines(String templates) {
    return Arbitraries.of(templates.split(","))
        .flatMap(
            template ->
                Combinators.combine(
                        Arrays.stream(template.split(" "))
                            .map(SeedingPropertyTest::createWord)
                            .toList())
                    .as(words -> String.join(" ", words)))
        .list()
        .ofMaxSize(8);
  }

  private static Arbitrary<String> createWord(String template) {
    return switch (template) {
      case "$k" -> Arbitraries.of("first", "second");
      case "$f" -> Arbitraries.of("a", "b", "c", "d");
      case "$n" -> Arbitraries.of("1", "2", "3", "15");
      case "$i" -> Arbitraries.integers().between(-4, 4).map(String::valueOf);
      default -> Arbitraries.just(template);
    };
  }

  record Workload(List<String> setUp, List<String> commands) {}
}
