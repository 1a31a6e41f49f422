package com.woodvale.scenario;

import static com.woodvale.platform.Role.BACK;
import static com.woodvale.platform.Role.FRONT;
import static com.woodvale.scenario.Scenario.serve;

import com.woodvale.platform.Component.Job;
import com.woodvale.platform.Component.Subscriber;
import com.woodvale.scenario.Variant.Placement;
import com.woodvale.shop.Billing;
import com.woodvale.shop.DueEntities;
import com.woodvale.shop.Pages;
import com.woodvale.shop.PriceCaches;
import com.woodvale.shop.Prices;
import com.woodvale.shop.RateLimiter;
import com.woodvale.shop.Reindexing;
import com.woodvale.util.Threads;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Differences that expire or are repaired, beside the same races without that bound. */
final class StalenessScenarios {

  private static final Duration MAX_STALENESS = Duration.ofSeconds(60);
  private static final Duration JOB_DELAY = Duration.ofSeconds(3);

  private StalenessScenarios() {}

  static List<Variant> defineVariants() {
    var update = serve(BACK, "update", Prices::updateAndInvalidate);
    var shortCache = new Scenario(63, "short-cache", StalenessScenarios::readAfterExpiry, update);
    var longCache =
        new Scenario(63, "long-cache", CopyScenarios::updateDuringFill, update)
            .withReader(
                "buy",
                Billing.chargeAmount(
                    (shop, request) -> shop.services().call(FRONT, "read", request)));
    var generation =
        new Scenario(
            63,
            "generation-cache",
            StalenessScenarios::readAfterUpdate,
            serve(BACK, "update", PriceCaches::updateAndAdvanceGeneration));
    var limiter = new Scenario(64, "rate-limit", StalenessScenarios::exceedExpiringLimit);
    var quota = new Scenario(64, "monthly-quota", StalenessScenarios::exceedLimit);
    var repaired = defineListing("repaired-index", StalenessScenarios::waitForRepair);
    var reindexed = defineListing("queued-index", StalenessScenarios::waitForReindexing);
    var halfMinute = new RateLimiter(Duration.ofSeconds(30));
    var month = new RateLimiter(Duration.ofDays(30));
    return List.of(
        shortCache.defineRace(
            "five-seconds",
            Expectation.BENIGN,
            serve(FRONT, "read", PriceCaches.readWithExpiry(PriceCaches.SHORT_EXPIRY))),
        shortCache.defineRace(
            "separate-expire",
            Expectation.BENIGN,
            serve(FRONT, "read", PriceCaches::readWithSeparateExpiry)),
        shortCache.defineRace(
            "stored-deadline",
            Expectation.BENIGN,
            serve(FRONT, "read", PriceCaches::readWithDeadline)),
        longCache.defineBug(
            "ten-minutes",
            "guarded-fill",
            serve(FRONT, "read", PriceCaches.readWithExpiry(Duration.ofMinutes(10)))),
        longCache.defineTwin("guarded-fill", serve(FRONT, "read", Prices::readWithGuardedFill)),
        generation.defineTwin("key-suffix", serve(FRONT, "read", PriceCaches::readByGeneration)),
        generation.defineTwin(
            "reader-validates", serve(FRONT, "read", PriceCaches::readAndValidateGeneration)),
        limiter.defineRace(
            "check-first",
            Expectation.BENIGN,
            serve(FRONT, "query", halfMinute::checkThenIncrement)),
        limiter.defineRace(
            "rewrite",
            Expectation.BENIGN,
            serve(FRONT, "query", new RateLimiter(MAX_STALENESS)::rewriteCount)),
        limiter.defineRace(
            "sliding-window",
            Expectation.BENIGN,
            serve(FRONT, "query", halfMinute::checkSlidingWindow)),
        limiter.defineTwin(
            "increment-first",
            serve(FRONT, "query", new RateLimiter(MAX_STALENESS)::incrementThenCheck)),
        quota.defineBug(
            "check-first", "increment-first", serve(FRONT, "query", month::checkThenIncrement)),
        quota.defineTwin("increment-first", serve(FRONT, "query", month::incrementThenCheck)),
        repaired
            .defineRace(
                "dirty-set",
                Expectation.BENIGN,
                serve(FRONT, "update", Reindexing::updateAndMarkDue),
                DueEntities.defineJob(JOB_DELAY, Reindexing::repairListing))
            .withPlacement(Placement.SINGLE_INSTANCE),
        repaired
            .defineRace(
                "sweep",
                Expectation.BENIGN,
                serve(FRONT, "update", Reindexing::updateAndNoteTime),
                new Job(JOB_DELAY, Reindexing::sweepRecentChanges))
            .withPlacement(Placement.SINGLE_INSTANCE),
        reindexed
            .defineTwin(
                "one-consumer",
                serve(FRONT, "update", Reindexing::updateAndPublish),
                new Subscriber(1, Reindexing::repairListing))
            .withPlacement(Placement.SINGLE_INSTANCE));
  }

  private static Scenario defineListing(String name, Consumer<Trial> workload) {
    return new Scenario(65, name, workload, serve(BACK, "index", Prices::indexPrice))
        .withReader("page", Pages.showDocument("price"))
        .withReader("search", Pages.showDocument("listing"));
  }

  private static void readAfterUpdate(Trial trial) {
    long price = CopyScenarios.raceFillWithUpdate(trial);
    trial.expectEqual("displayed price", readDisplayedPrice(trial), price);
  }

  private static void readAfterExpiry(Trial trial) {
    readAfterUpdate(trial);
    Threads.sleepMillis(PriceCaches.SHORT_EXPIRY.toMillis() + 100);
    trial.requireBound(
        readDisplayedPrice(trial) == trial.readDocument("price").getLong("amount"),
        "the price is current after the expiry");
  }

  private static long readDisplayedPrice(Trial trial) {
    return trial.call(FRONT, "read", trial.buildRequest()).getLong("amount");
  }

  static void exceedLimit(Trial trial) {
    for (int count = 1; count < RateLimiter.LIMIT; count++) {
      trial.call(FRONT, "query", trial.buildRequest());
    }
    trial.expectEqual(
        "count of requests admitted on the last permit",
        Trial.countAccepted(
            trial.raceRequests(FRONT, "query", trial.buildRequest(), trial.buildRequest())),
        1);
  }

  private static void exceedExpiringLimit(Trial trial) {
    exceedLimit(trial);
    long expiryMillis = trial.redis().executeForLong("PTTL", trial.getKey("rate"));
    trial.requireBound(
        expiryMillis != -1 && expiryMillis <= MAX_STALENESS.toMillis(),
        "the count expires within " + MAX_STALENESS);
  }

  private static void waitForRepair(Trial trial) {
    CopyScenarios.updatePriceTwice(trial);
    long price = trial.readDocument("price").getLong("amount");
    Threads.waitUntil(
        "the listing is repaired",
        MAX_STALENESS,
        () -> trial.readDocument("listing").getLong("amount") == price);
  }

  private static void waitForReindexing(Trial trial) {
    CopyScenarios.racePriceUpdates(trial);
    trial.waitForTasks(3);
    CopyScenarios.expectFreshListing(trial);
  }
}
