package io.raceproof.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.oracle.Judgments.State;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.testsupport.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * A page fills a cache from a stale read, and a job may end that without naming the cache's key.
 */
class IndirectRepairTest {
  private static final String GENERATION = "generation";

  @Test
  void reportsACacheThatAJobLeavesInUse() {
    assertThat(judgeWithJob(GENERATION, client -> client.set(GENERATION, 41)))
        .isEqualTo(State.PROVEN);
    assertThat(judgeWithJob("cache:41:7012", client -> client.flush("sessions:")))
        .isEqualTo(State.PROVEN);
  }

  @Test
  void clearsACacheThatAJobFlushes() {
    assertThat(judgeWithJob("cache:41:7012", client -> client.flush("cache")))
        .isEqualTo(State.CLEARED);
  }

  @Test
  void clearsACacheWhoseGenerationAJobAdvances() {
    assertThat(judgeWithJob(GENERATION, client -> client.increment(GENERATION, 1)))
        .isEqualTo(State.CLEARED);
  }

  @Test
  void clearsACacheWhoseValueHoldsItsGeneration() {
    ModelLaboratory laboratory =
        createLaboratory(
            client -> {
              String prefix = client.get(GENERATION) + " ";
              String cached = client.get("cache:7012");
              if (cached == null || !cached.startsWith(prefix)) {
                cached = prefix + client.get("price:7012");
                client.set("cache:7012", cached);
              }
              return cached.substring(prefix.length());
            },
            client -> "cache:7012");
    setJob(laboratory, GENERATION, client -> client.increment(GENERATION, 1));

    assertThat(Judgments.getState(laboratory.judgeInterleavings(Declarations.NONE)))
        .isEqualTo(State.CLEARED);
  }

  @Test
  void doubtsACacheWhoseJobCannotRun() {
    AtomicInteger runCount = new AtomicInteger();

    assertThat(
            judgeWithJob(
                GENERATION,
                client -> {
                  client.increment(GENERATION, 1);
                  // Only the recorded example succeeds.
                  client.callUnrecordedIf(runCount.incrementAndGet() > 1);
                }))
        .isEqualTo(State.ANOMALY);
  }

  @Test
  void doubtsACacheThatAJobGivesAShortTtl() {
    assertThat(judgeWithJob("cache:41:7012", client -> client.expireSoon("cache:41:7012")))
        .isEqualTo(State.ANOMALY);
  }

  @Test
  void reportsACacheThatAJobGivesALongTtl() {
    assertThat(judgeWithJob("cache:41:7012", client -> client.expire("cache:41:7012")))
        .isEqualTo(State.PROVEN);
  }

  @Test
  void doubtsACacheWhoseEntryLosesItsFieldToAJob() {
    ModelLaboratory laboratory =
        createLaboratory(
            client -> {
              String price = client.get("cache:7012#price");
              if (price == null) {
                price = client.get("price:7012");
                client.set("cache:7012#_id", 7012);
                client.set("cache:7012#price", price);
              }
              return price;
            },
            client -> "cache:7012");
    setJob(laboratory, "cache:7012", client -> client.delete("cache:7012#price"));

    assertThat(Judgments.getState(laboratory.judgeInterleavings(Declarations.NONE)))
        .isEqualTo(State.ANOMALY);
  }

  @Test
  void doubtsACacheThatAJobClearsInBatches() {
    assertThat(judgeWithJob("cache:41:7012", client -> client.deleteInBatch("cache:41:7012")))
        .isEqualTo(State.ANOMALY);
  }

  @Test
  @KnownBug("stores-6")
  void doubtsACacheThatAJobClearsAfterALimitedQueryOfAnotherTable() {
    Consumer<ModelClient> job =
        client -> {
          client.getInBatch("pending");
          client.delete("cache:41:7012");
        };

    assertThat(judgeWithJob("cache:41:7012", job)).isEqualTo(State.ANOMALY);
  }

  private static State judgeWithJob(String jobKey, Consumer<ModelClient> job) {
    Function<ModelClient, String> cacheKey = client -> "cache:" + client.get(GENERATION) + ":7012";
    ModelLaboratory laboratory =
        createLaboratory(
            client -> {
              String key = cacheKey.apply(client);
              String price = client.get(key);
              if (price == null) {
                price = client.get("price:7012");
                client.set(key, price);
              }
              return price;
            },
            cacheKey);
    setJob(laboratory, jobKey, job);
    return Judgments.getState(laboratory.judgeInterleavings(Declarations.NONE));
  }

  private static void setJob(ModelLaboratory laboratory, String key, Consumer<ModelClient> job) {
    laboratory.setJob(
        key,
        client -> {
          job.accept(client);
          return "";
        });
  }

  private static ModelLaboratory createLaboratory(
      Function<ModelClient, String> page, Function<ModelClient, String> cacheKey) {
    return new ModelLaboratory(
        Map.of(GENERATION, "41", "price:7012", "2500"),
        List.of(
            new ModelScenario.Request(ModelScenario.PAGE_PREFIX + "?id=7012", page),
            new ModelScenario.Request(
                "/price?id=7012&price=3100",
                client -> {
                  client.set("price:7012", 3100);
                  client.delete(cacheKey.apply(client));
                  return "ok";
                })),
        false);
  }
}
