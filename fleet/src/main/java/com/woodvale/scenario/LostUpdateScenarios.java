package com.woodvale.scenario;

import static com.woodvale.platform.Role.BACK;
import static com.woodvale.platform.Role.FRONT;
import static com.woodvale.scenario.Scenario.serve;

import com.woodvale.scenario.Trial.Call;
import com.woodvale.shop.Billing;
import com.woodvale.shop.DueEntities;
import com.woodvale.shop.Inventory;
import com.woodvale.shop.Invoices;
import com.woodvale.shop.Loyalty;
import com.woodvale.shop.Pages;
import com.woodvale.util.Document;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Counters that are read, changed and written back. */
final class LostUpdateScenarios {
  private LostUpdateScenarios() {}

  static List<Variant> defineVariants() {
    var stock =
        new Scenario(
                1,
                "stock",
                LostUpdateScenarios::reserveTwice,
                serve(BACK, "stock", Inventory::setStock))
            .withReader("page", Pages.showValue("stock"));
    var points =
        new Scenario(
                5,
                "points",
                LostUpdateScenarios::redeemWhileEarning,
                serve(BACK, "earn", Loyalty::earnPoints),
                serve(FRONT, "enroll", DueEntities::markDue),
                DueEntities.defineJob(Duration.ofSeconds(1), Billing.payReward("points")))
            .withReader("page", Pages.showValue("points"));
    var sequences =
        new Scenario(5, "sequences", LostUpdateScenarios::drawNumbers)
            .withReader("page", Pages.showDocument("numbers"));
    return List.of(
        stock.defineBug(
            "write-back", "decrement", serve(FRONT, "reserve", Inventory::reserveThroughWarehouse)),
        stock.defineTwin("decrement", serve(FRONT, "reserve", Inventory::reserveByDecrement)),
        stock.defineTwin("watch-retry", serve(FRONT, "reserve", Inventory::reserveWithRetries)),
        stock.defineTwin("watch-once", serve(FRONT, "reserve", Inventory::reserveWithoutRetry)),
        stock.defineTwin("script", serve(FRONT, "reserve", Inventory::reserveByScript)),
        points.defineBug("rewrite", "decrement", serve(FRONT, "redeem", Loyalty::redeemByRewrite)),
        points.defineTwin("decrement", serve(FRONT, "redeem", Loyalty::redeemByDecrement)),
        sequences.defineTwin(
            "opposite-orders",
            serve(FRONT, "bill", Invoices::numberInvoiceFirst),
            serve(BACK, "ship", Invoices::numberParcelFirst)));
  }

  private static void reserveTwice(Trial trial) {
    long expected = trial.drawBalance(20, 900);
    trial.call(BACK, "stock", trial.buildRequest().with("quantity", expected));
    Document[] requests =
        Stream.generate(() -> trial.buildRequest().with("quantity", trial.drawAmount(1, 5)))
            .limit(2)
            .toArray(Document[]::new);
    List<Document> responses = trial.raceRequests(FRONT, "reserve", requests);
    for (int index = 0; index < requests.length; index++) {
      if (responses.get(index).hasText("status", "reserved")) {
        expected -= requests[index].getLong("quantity");
      }
    }
    trial.expectEqual("stock", trial.readLong("stock"), expected);
  }

  private static void redeemWhileEarning(Trial trial) {
    long points = trial.drawBalance(100, 5000);
    long earned = trial.drawAmount(20, 50);
    trial.call(BACK, "earn", trial.buildRequest().with("amount", points));
    trial.raceCalls(
        new Call(FRONT, "redeem", trial.buildRequest().with("amount", 80)),
        new Call(BACK, "earn", trial.buildRequest().with("amount", earned)));
    trial.expectEqual("points", trial.readLong("points"), points - 80 + earned);
    trial.openGatewayAccount();
    trial.call(FRONT, "enroll", trial.buildRequest());
    trial.waitForTasks(1);
  }

  private static void drawNumbers(Trial trial) {
    trial.raceCalls(
        new Call(FRONT, "bill", trial.buildRequest().with("order", trial.id())),
        new Call(BACK, "ship", trial.buildRequest().with("order", trial.id() + 1)));
    Document first = trial.readDocument("numbers");
    Document second = trial.shop().loadDocument(trial.shop().getKey("numbers", trial.id() + 1));
    for (String sequence : List.of("invoice", "parcel")) {
      trial.expectTrue(
          first.getLong(sequence) != second.getLong(sequence),
          "two orders share one " + sequence + " number");
    }
  }
}
