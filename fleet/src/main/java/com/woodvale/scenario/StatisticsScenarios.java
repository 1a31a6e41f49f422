package com.woodvale.scenario;

import static com.woodvale.platform.Role.BACK;
import static com.woodvale.platform.Role.FRONT;
import static com.woodvale.scenario.Scenario.serve;
import static com.woodvale.scenario.Scenario.serveReader;

import com.woodvale.shop.Pages;
import com.woodvale.shop.PriceCaches;
import com.woodvale.shop.Prices;
import com.woodvale.shop.Profiles;
import com.woodvale.shop.Statistics;
import com.woodvale.util.Document;
import java.util.List;
import java.util.function.LongSupplier;

/** Races on values that decide nothing, and records of work that was really done twice. */
final class StatisticsScenarios {

  private StatisticsScenarios() {}

  static List<Variant> defineVariants() {
    var viewDashboard = serveReader(BACK, "dashboard", Pages.showValue("views"));
    var views =
        new Scenario(66, "views", trial -> viewThreeTimes(trial, () -> trial.readLong("views")));
    var latency =
        new Scenario(
                66,
                "latency",
                trial ->
                    viewThreeTimes(trial, () -> trial.readDocument("latency").getLong("samples")))
            .withReader("dashboard", Pages.showDocument("latency"));
    var peak =
        new Scenario(66, "peak", trial -> raisePeakTwice(trial, () -> trial.readLong("peak")))
            .withReader("dashboard", Pages.showValue("peak"));
    var balancing =
        new Scenario(67, "less-loaded", StatisticsScenarios::assignFourParcels)
            .withReader("dashboard", Pages.showValue("left"));
    var rename =
        new Scenario(67, "rename", StatisticsScenarios::renameConcurrently)
            .withReader("page", Pages.showDocument("profile"));
    var fetch =
        new Scenario(
            68,
            "fetch",
            CopyScenarios::fillThreeTimes,
            serve(BACK, "update", Prices::updateAndInvalidate));
    var countBytes = serve(FRONT, "read", PriceCaches::readAndCountBytes);
    var logFetch = serve(FRONT, "read", PriceCaches::readAndLogFetch);
    return List.of(
        views.defineRace(
            "unread", Expectation.AT_MOST_LOW, serve(FRONT, "view", Statistics::rewriteViewCount)),
        views.defineRace(
            "dashboard",
            Expectation.AT_MOST_LOW,
            serve(FRONT, "view", Statistics::rewriteViewCount),
            viewDashboard),
        views.defineRace(
            "in-response",
            Expectation.AT_MOST_LOW,
            serve(FRONT, "view", Statistics::rewriteAndShowViewCount)),
        views.defineTwin(
            "increment", serve(FRONT, "view", Statistics::incrementViewCount), viewDashboard),
        views.defineTwin(
            "visitor-statistics",
            serve(FRONT, "view", Statistics::recordVisit),
            serveReader(BACK, "dashboard", Statistics::showVisitors)),
        latency.defineRace(
            "moving-average",
            Expectation.AT_MOST_LOW,
            serve(FRONT, "view", Statistics::updateMeanLatency)),
        peak.defineRace(
            "check-first",
            Expectation.AT_MOST_LOW,
            serve(FRONT, "sample", Statistics::raisePeakAfterCheck)),
        peak.defineTwin("watch", serve(FRONT, "sample", Statistics::raisePeakInTransaction)),
        balancing.defineRace(
            "named",
            Expectation.AT_MOST_LOW,
            serve(FRONT, "assign", Statistics::assignToLessLoaded)),
        balancing.defineRace(
            "unnamed",
            Expectation.AT_MOST_LOW,
            serve(FRONT, "assign", Statistics::assignWithoutNamingStation)),
        rename.defineRace(
            "version-count",
            Expectation.AT_MOST_LOW,
            serve(FRONT, "rename", Profiles::renameAndCountVersion)),
        rename.defineRace(
            "two-editor-keys",
            Expectation.AT_MOST_LOW,
            serve(FRONT, "rename", Profiles::renameAndNoteEditor),
            serveReader(BACK, "opener", Pages.showValue("opener")),
            serveReader(BACK, "editor", Pages.showValue("editor"))),
        rename.defineTwin("last-writer-wins", serve(FRONT, "rename", Profiles::replaceProfile)),
        fetch.defineTwin("byte-count", countBytes),
        fetch.defineTwin(
            "byte-count-dashboard",
            countBytes,
            serveReader(BACK, "dashboard", Pages.showValue("bytes"))),
        fetch.defineTwin("log", logFetch),
        fetch.defineTwin(
            "log-audit-page", logFetch, serveReader(BACK, "audit", Pages.showList("fetches"))),
        fetch.defineTwin("single-fill", serve(FRONT, "read", PriceCaches::readWithSingleFill)));
  }

  static void viewThreeTimes(Trial trial, LongSupplier storedCount) {
    trial.raceCustomers(1, "view", 1);
    trial.raceCustomers(2, "view", 1);
    trial.expectEqual("count", storedCount.getAsLong(), 3);
  }

  static void raisePeakTwice(Trial trial, LongSupplier storedPeak) {
    long level = trial.drawBalance(10, 500);
    trial.call(FRONT, "sample", trial.buildRequest().with("amount", level));
    trial.raceRequests(
        FRONT,
        "sample",
        trial.buildSlowRequest().with("amount", level + 5),
        trial.buildRequest().with("amount", level + 9));
    trial.expectEqual("peak", storedPeak.getAsLong(), level + 9);
  }

  private static void assignFourParcels(Trial trial) {
    trial.call(FRONT, "assign", trial.buildRequest());
    trial.call(FRONT, "assign", trial.buildRequest());
    trial.raceCustomers(2, "assign", 1);
    trial.expectEqual("load of the left station", trial.readLong("left"), 2);
  }

  private static void renameConcurrently(Trial trial) {
    trial.call(FRONT, "rename", trial.buildRequest().with("name", "Corner Store"));
    long versionStep = trial.readDocument("profile").getLong("version");
    trial.raceRequests(
        FRONT,
        "rename",
        trial.buildSlowRequest().with("name", "Garden Supply"),
        trial.buildRequest().with("name", "Garden Center"));
    Document profile = trial.readDocument("profile");
    trial.expectTrue(profile.getText("name").startsWith("Garden"), "neither name was stored");
    trial.expectEqual("version", profile.getLong("version"), 3 * versionStep);
    trial.expectEqual(
        "last editor",
        trial.redis().get(trial.getKey("editor")).orElse(""),
        trial.redis().get(trial.getKey("opener")).orElse(""));
  }
}
