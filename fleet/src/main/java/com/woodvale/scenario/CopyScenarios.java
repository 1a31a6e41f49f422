package com.woodvale.scenario;

import static com.woodvale.platform.Role.BACK;
import static com.woodvale.platform.Role.FRONT;
import static com.woodvale.scenario.Scenario.serve;

import com.woodvale.platform.Role;
import com.woodvale.scenario.Trial.Call;
import com.woodvale.shop.Activity;
import com.woodvale.shop.OrderLines;
import com.woodvale.shop.Pages;
import com.woodvale.shop.Prices;
import com.woodvale.util.Document;
import com.woodvale.util.Threads;
import java.util.List;

/** Caches, copies and derived values that end in disagreement with their source. */
final class CopyScenarios {
  private static final long SLOW_MILLIS = 150;

  private CopyScenarios() {}

  static List<Variant> defineVariants() {
    var update = serve(BACK, "update", Prices::updateAndInvalidate);
    var cache = new Scenario(12, "cache", CopyScenarios::updateDuringFill, update);
    var stampede = new Scenario(12, "stampede", CopyScenarios::fillThreeTimes, update);
    var listing =
        new Scenario(13, "listing", CopyScenarios::updatePriceTwice)
            .withReader("page", Pages.showDocument("price"))
            .withReader("search", Pages.showDocument("listing"));
    var activity =
        new Scenario(13, "activity", CopyScenarios::recordActivity)
            .withReader("page", Pages.showValue("latest"));
    var closing =
        new Scenario(
                24,
                "closing",
                CopyScenarios::addLineWhileClosing,
                serve(BACK, "open", OrderLines::openOrder),
                serve(BACK, "close", OrderLines::closeOrder))
            .withReader("page", Pages.showValue("total"))
            .withReader("details", Pages.showList("lines"));
    var total =
        new Scenario(24, "total", trial -> addAmounts(trial, "total"))
            .withReader("page", Pages.showValue("total"))
            .withReader("details", Pages.showList("lines"));
    var mirror =
        new Scenario(24, "mirror", trial -> addAmounts(trial, "mirror"))
            .withReader("page", Pages.showValue("mirror"));
    return List.of(
        cache
            .defineBug("stale-fill", "guarded-fill", serve(FRONT, "read", Prices::readThroughCache))
            .withExpectation(Expectation.CONFIRMED),
        cache.defineTwin("guarded-fill", serve(FRONT, "read", Prices::readWithGuardedFill)),
        stampede.defineTwin("miss-counter", serve(FRONT, "read", Prices::readAndCountMisses)),
        stampede.defineTwin("read-only-post", serve(FRONT, "read", Prices::readAndRequestQuote)),
        listing
            .defineBug(
                "dual-write",
                "transaction",
                serve(FRONT, "update", Prices::updateThenIndex),
                serve(BACK, "index", Prices::indexPrice))
            .withExpectation(Expectation.CONFIRMED),
        listing.defineTwin("transaction", serve(FRONT, "update", Prices::updateBothInTransaction)),
        activity.defineTwin("presence", serve(FRONT, "record", Activity::recordPresence)),
        activity.defineTwin("last-seen", serve(FRONT, "record", Activity::recordLastSeen)),
        activity.defineTwin("last-order", serve(FRONT, "record", Activity::recordLastOrder)),
        closing
            .defineBug(
                "check-first", "compare-and-set", serve(FRONT, "add", OrderLines::addLineIfOpen))
            .withExpectation(Expectation.CONFIRMED),
        closing.defineTwin(
            "compare-and-set", serve(FRONT, "add", OrderLines::addLineInTransaction)),
        total
            .defineBug(
                "late-write",
                "compare-and-set",
                serve(FRONT, "add", OrderLines::addLineThenRecompute))
            .withExpectation(Expectation.CONFIRMED),
        total.defineTwin(
            "compare-and-set", serve(FRONT, "add", OrderLines::addLineThenRecomputeInTransaction)),
        mirror
            .defineBug(
                "late-write",
                "compare-and-set",
                serve(FRONT, "add", OrderLines::addAmountThenMirror))
            .withExpectation(Expectation.CONFIRMED),
        mirror.defineTwin(
            "compare-and-set", serve(FRONT, "add", OrderLines::addAmountThenMirrorInTransaction)));
  }

  static void updateDuringFill(Trial trial) {
    expectFreshCache(trial, raceFillWithUpdate(trial));
  }

  /** Returns the new price. */
  static long raceFillWithUpdate(Trial trial) {
    long price = createPrice(trial, BACK);
    trial.raceCalls(
        new Call(FRONT, "read", trial.buildRequest()),
        new Call(BACK, "update", trial.buildRequest().with("amount", price + 100)));
    return price + 100;
  }

  static void fillThreeTimes(Trial trial) {
    trial.openGatewayAccount();
    long price = createPrice(trial, BACK);
    trial.raceRequests(
        FRONT, "read", trial.buildRequest(), trial.buildRequest(), trial.buildRequest());
    expectFreshCache(trial, price);
  }

  private static void expectFreshCache(Trial trial, long price) {
    Document cached = trial.readDocument("cache");
    if (!cached.getFieldNames().isEmpty()) {
      trial.expectEqual("cached price", cached.getLong("amount"), price);
    }
  }

  static void updatePriceTwice(Trial trial) {
    racePriceUpdates(trial);
    expectFreshListing(trial);
  }

  static void racePriceUpdates(Trial trial) {
    long price = createPrice(trial, FRONT);
    trial.raceRequests(
        FRONT,
        "update",
        trial.buildSlowRequest(SLOW_MILLIS).with("amount", price + 100),
        trial.buildRequest().with("amount", price + 250));
  }

  static void expectFreshListing(Trial trial) {
    trial.expectEqual(
        "listed price",
        trial.readDocument("listing").getLong("amount"),
        trial.readDocument("price").getLong("amount"));
  }

  private static long createPrice(Trial trial, Role role) {
    long price = trial.drawBalance(500, 20_000);
    trial.call(role, "update", trial.buildRequest().with("amount", price));
    return price;
  }

  private static void recordActivity(Trial trial) {
    long id = trial.id();
    trial.call(FRONT, "record", trial.buildRequest().with("source", id + 1).with("order", id + 4));
    String previous = trial.redis().get(trial.getKey("latest")).orElseThrow();
    Threads.sleepMillis(2); // Timestamps have a resolution of 1 ms.
    trial.raceRequests(
        FRONT,
        "record",
        trial.buildSlowRequest(SLOW_MILLIS).with("source", id + 2).with("order", id + 5),
        trial
            .buildRequest()
            .with("source", id + 2 + trial.random().nextInt(2))
            .with("order", id + 6));
    trial.expectTrue(
        !trial.redis().get(trial.getKey("latest")).orElse(previous).equals(previous),
        "neither update of the latest activity was stored");
  }

  private static void addLineWhileClosing(Trial trial) {
    long amount = trial.drawBalance(500, 20_000);
    trial.call(BACK, "open", trial.buildRequest().with("amount", amount));
    trial.raceCalls(
        new Call(FRONT, "add", trial.buildRequest().with("amount", 750)),
        new Call(BACK, "close", trial.buildRequest()));
    trial.expectEqual(
        "total",
        trial.readLong("total"),
        trial.redis().getList(trial.getKey("lines")).stream().mapToLong(Long::parseLong).sum());
  }

  private static void addAmounts(Trial trial, String derivedNoun) {
    long amount = trial.drawBalance(500, 20_000);
    trial.call(FRONT, "add", trial.buildRequest().with("amount", amount));
    trial.raceRequests(
        FRONT,
        "add",
        trial.buildSlowRequest(SLOW_MILLIS).with("amount", 750),
        trial.buildRequest().with("amount", 320));
    trial.expectEqual(derivedNoun, trial.readLong(derivedNoun), amount + 750 + 320);
  }
}
