package com.woodvale.scenario;

import static com.woodvale.platform.Role.BACK;
import static com.woodvale.platform.Role.FRONT;
import static com.woodvale.scenario.Scenario.serve;

import com.woodvale.platform.Component.Subscriber;
import com.woodvale.scenario.Variant.Placement;
import com.woodvale.shop.Billing;
import com.woodvale.shop.Intake;
import com.woodvale.shop.Inventory;
import com.woodvale.shop.Invoices;
import com.woodvale.shop.Loyalty;
import com.woodvale.shop.Pages;
import com.woodvale.shop.Tracking;
import com.woodvale.util.Document;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Messages and webhooks that are reordered, early or duplicated. */
public final class MessageScenarios {
  /** The scenario whose {@code milestone} keys an operator must declare monotonic. */
  public static final String WEBHOOK_SCENARIO = "webhook";

  private static final long SLOW_MILLIS = 300;

  private MessageScenarios() {}

  static List<Variant> defineVariants() {
    var publish = serve(FRONT, "advance", Tracking::publishUpdates);
    var enqueue = serve(FRONT, "submit", Intake::enqueueRequest);
    var parcel =
        new Scenario(14, "parcel", MessageScenarios::advanceParcel, publish)
            .withReader("page", Pages.showDocument("parcel"));
    var history =
        new Scenario(14, "history", MessageScenarios::appendHistory, publish)
            .withReader("page", Pages.showList("history"));
    var allocation =
        new Scenario(
                14,
                "allocation",
                MessageScenarios::competeForLastUnit,
                enqueue,
                serve(BACK, "stock", Inventory::setStock))
            .withReader("page", Pages.showHash("allocations"));
    var invoice =
        new Scenario(15, "invoice", MessageScenarios::submitOrder)
            .withReader("page", Pages.showDocument("invoice"))
            .withReader("collect", Billing.chargeAmount(Pages.showDocument("invoice")));
    var event =
        new Scenario(19, "event", MessageScenarios::deliverEventTwice, enqueue)
            .withReader("page", Pages.showValue("points"))
            .withReader("reward", Billing.payReward("points"));
    var webhook =
        new Scenario(22, WEBHOOK_SCENARIO, MessageScenarios::sendWebhooks)
            .withReader("page", Pages.showValue("milestone"));
    return List.of(
        parcel
            .defineBug("two-consumers", "version-guard", new Subscriber(2, Tracking::storeUpdate))
            .withExpectation(Expectation.CONFIRMED),
        parcel.defineTwin("version-guard", new Subscriber(2, Tracking::storeUpdateIfNewer)),
        parcel
            .defineTwin("one-consumer", new Subscriber(1, Tracking::storeUpdate))
            .withPlacement(Placement.SINGLE_INSTANCE),
        history.defineTwin("either-order", new Subscriber(2, Tracking::appendToHistory)),
        allocation.defineTwin("script", new Subscriber(2, Inventory::allocateQueuedOrder)),
        invoice.defineBug(
            "publish-first",
            "write-first",
            serve(FRONT, "submit", Invoices::publishThenStore),
            new Subscriber(1, Invoices::invoiceOnce)),
        invoice.defineTwin(
            "write-first",
            serve(FRONT, "submit", Invoices::storeThenPublish),
            new Subscriber(1, Invoices::invoiceOnce)),
        invoice.defineTwin(
            "consumer-retries",
            serve(FRONT, "submit", Invoices::publishThenStore),
            new Subscriber(2, Invoices::invoiceWithRetries)),
        event.defineBug("check-first", "sadd", new Subscriber(2, Loyalty::creditEventThenMark)),
        event.defineTwin("sadd", new Subscriber(2, Loyalty::markThenCreditEvent)),
        webhook.defineBug(
            "overwrite", "version-guard", serve(FRONT, "notify", Tracking::storeMilestone)),
        webhook.defineTwin(
            "version-guard", serve(FRONT, "notify", Tracking::storeMilestoneIfNewer)));
  }

  private static void advanceParcel(Trial trial) {
    publishThreeVersions(trial);
    trial.expectEqual("parcel version", trial.readDocument("parcel").getLong("version"), 3);
  }

  private static void appendHistory(Trial trial) {
    publishThreeVersions(trial);
    trial.expectEqual(
        "count of distinct history entries",
        Set.copyOf(trial.redis().getList(trial.getKey("history"))).size(),
        3);
  }

  private static void publishThreeVersions(Trial trial) {
    publishVersions(trial, 1, 1);
    if (trial.isContended()) {
      publishVersions(trial, 2, 3);
    } else {
      publishVersions(trial, 2, 2);
      publishVersions(trial, 3, 3);
    }
  }

  private static void publishVersions(Trial trial, int from, int to) {
    trial.call(
        FRONT,
        "advance",
        trial.buildSlowRequest(from < to ? SLOW_MILLIS : 0).with("from", from).with("to", to));
    trial.waitForTasks(to);
  }

  private static void competeForLastUnit(Trial trial) {
    Document unit = trial.buildRequest().with("quantity", 1);
    trial.call(BACK, "stock", unit);
    trial.raceRequests(
        FRONT,
        "submit",
        unit.with("customer", trial.id() + 1),
        unit.with("customer", trial.id() + 2));
    trial.waitForTasks(2);
    trial.expectEqual(
        "reservation count",
        Collections.frequency(
            trial.redis().execute("HVALS", trial.getKey("allocations")), "reserved"),
        1);
  }

  private static void submitOrder(Trial trial) {
    long amount = trial.drawAmount(500, 20_000);
    trial.call(FRONT, "submit", trial.buildSlowRequest(SLOW_MILLIS).with("amount", amount));
    trial.waitForTasks(1);
    trial.expectEqual("invoiced amount", trial.readDocument("invoice").getLong("amount"), amount);
  }

  private static void deliverEventTwice(Trial trial) {
    Document event =
        trial
            .buildRequest()
            .with("event", "evt-" + trial.id())
            .with("amount", trial.drawAmount(10, 400));
    trial.call(FRONT, "submit", event);
    if (!trial.isContended()) {
      trial.waitForTasks(1);
    }
    trial.call(FRONT, "submit", event);
    trial.waitForTasks(2);
    trial.expectEqual("points", trial.readLong("points"), event.getLong("amount"));
  }

  private static void sendWebhooks(Trial trial) {
    for (int version : trial.isContended() ? List.of(1, 3, 2) : List.of(1, 2, 3)) {
      trial.call(FRONT, "notify", trial.buildRequest().with("version", version));
    }
    trial.expectEqual("milestone", trial.readLong("milestone"), 3);
  }
}
