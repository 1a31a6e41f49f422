package com.woodvale.scenario;

import static com.woodvale.platform.Role.BACK;
import static com.woodvale.platform.Role.FRONT;
import static com.woodvale.scenario.Scenario.serve;
import static com.woodvale.scenario.Scenario.serveReader;

import com.woodvale.platform.Component;
import com.woodvale.shop.Pages;
import com.woodvale.shop.PriceCaches;
import com.woodvale.shop.SqlCopies;
import com.woodvale.shop.SqlStatistics;
import com.woodvale.shop.SqlStock;
import com.woodvale.util.Threads;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/** Copies, metrics and logs that are derived from SQL rows. */
final class SqlCopyScenarios {

  private SqlCopyScenarios() {}

  static List<Variant> defineVariants() {
    var create = serve(BACK, "stock", SqlStock::createStock);
    var copy =
        new Scenario(
            80,
            "versioned-copy",
            SqlCopyScenarios::updateTwice,
            create,
            serve(BACK, "update", SqlCopies::updateThenCopy));
    var expiring =
        new Scenario(
            80,
            "expiring-copy",
            SqlCopyScenarios::readAfterExpiry,
            create,
            serve(BACK, "update", SqlCopies::updateThenCopyWithExpiry));
    var fetch =
        new Scenario(
            81,
            "fetch-row",
            SqlCopyScenarios::missTwice,
            serve(BACK, "stock", SqlCopies::createStockAndMetric),
            new Component.Table(
                "fetches", "sku BIGINT NOT NULL, bytes BIGINT NOT NULL, http_status INT NOT NULL"));
    var fetchPage =
        serveReader(
            BACK,
            "dashboard",
            Pages.showRows(
                "SELECT bytes, http_status FROM shop_fetches WHERE sku = ? ORDER BY id"));
    var countBytes = serve(FRONT, "read", SqlCopies::readAndCountBytes);
    var logFetch = serve(FRONT, "read", SqlCopies::readAndLogFetch);
    var views = defineGauge("view-row", StatisticsScenarios::viewThreeTimes);
    var peak = defineGauge("peak-row", StatisticsScenarios::raisePeakTwice);
    var limiter =
        new Scenario(
            82,
            "rate-rows",
            StalenessScenarios::exceedLimit,
            new Component.Table("calls", "entity_id BIGINT NOT NULL, called_at BIGINT NOT NULL"));
    return List.of(
        copy.defineBug("reader-trusts", "reader-repairs", serve(FRONT, "read", SqlCopies::readCopy))
            .withExpectation(Expectation.CONFIRMED),
        copy.defineTwin("reader-repairs", serve(FRONT, "read", SqlCopies::readAndRepairCopy)),
        copy.defineTwin("reader-bypasses", serve(FRONT, "read", SqlCopies::readCopyIfCurrent)),
        expiring.defineRace(
            "five-seconds", Expectation.BENIGN, serve(FRONT, "read", SqlCopies::readCopy)),
        fetch.defineTwin("byte-count", countBytes),
        fetch.defineTwin("byte-count-dashboard", countBytes, fetchPage),
        fetch.defineTwin("log", logFetch),
        fetch.defineTwin("log-audit-page", logFetch, fetchPage),
        views.defineRace(
            "rewrite", Expectation.AT_MOST_LOW, serve(FRONT, "view", SqlStatistics::rewriteCount)),
        views.defineTwin("increment", serve(FRONT, "view", SqlStatistics::incrementCount)),
        peak.defineRace(
            "check-first",
            Expectation.AT_MOST_LOW,
            serve(FRONT, "sample", SqlStatistics::raisePeakAfterCheck)),
        peak.defineTwin("greatest", serve(FRONT, "sample", SqlStatistics::raisePeakAtomically)),
        limiter.defineRace(
            "count-first",
            Expectation.BENIGN,
            serve(FRONT, "query", SqlStatistics::admitAfterCount)));
  }

  private static Scenario defineGauge(String name, BiConsumer<Trial, LongSupplier> workload) {
    return new Scenario(
            82,
            name,
            trial -> {
              trial.call(BACK, "create", trial.buildRequest());
              workload.accept(trial, () -> SqlStatistics.readGauge(trial.shop(), trial.id()));
            },
            serve(BACK, "create", SqlStatistics::createGauge),
            new Component.Table(
                "gauges", "entity_id BIGINT NOT NULL UNIQUE, amount BIGINT NOT NULL"))
        .withReader("dashboard", SqlStatistics::showGauge);
  }

  private static void updateTwice(Trial trial) {
    long quantity = SqlScenarios.createStock(trial);
    trial.raceRequests(
        BACK,
        "update",
        trial.buildSlowRequest().with("quantity", quantity + 10),
        trial.buildRequest().with("quantity", quantity + 25));
    expectCurrentPage(trial);
  }

  private static void readAfterExpiry(Trial trial) {
    updateTwice(trial);
    Threads.sleepMillis(PriceCaches.SHORT_EXPIRY.toMillis() + 100);
    trial.requireBound(isPageCurrent(trial), "the quantity is current after the expiry");
  }

  private static void missTwice(Trial trial) {
    SqlScenarios.createStock(trial);
    trial.raceRequests(FRONT, "read", trial.buildRequest(), trial.buildRequest());
    expectCurrentPage(trial);
  }

  private static void expectCurrentPage(Trial trial) {
    trial.expectTrue(isPageCurrent(trial), "the displayed quantity differs from the row's");
  }

  private static boolean isPageCurrent(Trial trial) {
    return trial.call(FRONT, "read", trial.buildRequest()).getLong("quantity")
        == trial.shop().repository().findStock(trial.id(), false).getQuantity();
  }
}
