package com.woodvale.scenario;

import static com.woodvale.platform.Role.BACK;
import static com.woodvale.platform.Role.FRONT;
import static com.woodvale.platform.Role.PEER;
import static com.woodvale.scenario.Scenario.serve;

import com.woodvale.shop.Billing;
import com.woodvale.shop.Fulfillment;
import com.woodvale.shop.Loyalty;
import com.woodvale.shop.Pages;
import com.woodvale.shop.Quotes;
import com.woodvale.shop.Subscriptions;
import com.woodvale.util.Http;
import com.woodvale.util.Threads;
import java.util.List;

/** Races that one request starts: parallel branches, retries and work after the response. */
final class BranchScenarios {
  private static final long SLOW_MILLIS = 200;

  private BranchScenarios() {}

  static List<Variant> defineVariants() {
    var cancel = serve(BACK, "cancel", Subscriptions::cancelSubscription);
    var openFulfillment = serve(BACK, "open", Fulfillment::openFulfillment);
    var quote =
        new Scenario(16, "quote", BranchScenarios::buildQuote)
            .withReader("page", Pages.showDocument("quote"));
    var approval = new Scenario(16, "approval", BranchScenarios::collectApprovals);
    var bonus =
        new Scenario(
                17,
                "bonus",
                BranchScenarios::requestBonus,
                serve(FRONT, "request", Loyalty::requestBonusWithRetry))
            .withReader("page", Pages.showValue("points"))
            .withReader("reward", Billing.payReward("points"));
    var subscription =
        new Scenario(18, "subscription", BranchScenarios::startThenCancel, cancel)
            .withReader("page", Pages.showDocument("subscription"))
            .withReader("renew", Billing::chargeSubscription);
    var outbox =
        new Scenario(18, "outbox", BranchScenarios::relayOutboxEntry, cancel)
            .withReader("page", Pages.showDocument("subscription"));
    var fulfillment =
        new Scenario(
                23,
                "fulfillment",
                BranchScenarios::completeBothParts,
                serve(FRONT, "complete", Fulfillment::completeParts))
            .withReader("page", Pages.showValue("shipment"));
    return List.of(
        quote
            .defineBug(
                "parallel",
                "compare-and-set",
                serve(FRONT, "quote", Quotes::buildInParallel),
                serve(BACK, "part", Quotes::addPart))
            .withExpectation(Expectation.CONFIRMED),
        quote.defineTwin(
            "compare-and-set",
            serve(FRONT, "quote", Quotes::buildInParallel),
            serve(BACK, "part", Quotes::addPartByCompareAndSet)),
        quote.defineTwin(
            "sequential",
            serve(FRONT, "quote", Quotes::buildInSequence),
            serve(BACK, "part", Quotes::addPart)),
        approval.defineTwin("chain", serve(PEER, "approve", Quotes::approveAndForward)),
        bonus.defineBug("mark-last", "claim", serve(BACK, "credit", Loyalty::creditBonusThenMark)),
        bonus.defineTwin("claim", serve(BACK, "credit", Loyalty::claimThenCreditBonus)),
        subscription.defineBug(
            "after-response",
            "compare-and-set",
            serve(FRONT, "start", Subscriptions::startAndActivateLater)),
        subscription.defineTwin(
            "compare-and-set", serve(FRONT, "start", Subscriptions::startAndActivateLaterIfNew)),
        subscription.defineTwin(
            "before-response", serve(FRONT, "start", Subscriptions::startAndActivate)),
        outbox.defineTwin("relay", serve(FRONT, "start", Subscriptions::startWithOutbox)),
        fulfillment
            .defineBug(
                "check-first",
                "watch",
                openFulfillment,
                serve(BACK, "part", Fulfillment::checkThenMarkPart))
            .withExpectation(Expectation.CONFIRMED),
        fulfillment.defineTwin(
            "watch", openFulfillment, serve(BACK, "part", Fulfillment::markPartInTransaction)),
        fulfillment.defineTwin(
            "countdown",
            serve(BACK, "open", Fulfillment::openCountdown),
            serve(BACK, "part", Fulfillment::countDownPart)));
  }

  private static void buildQuote(Trial trial) {
    int partCount = trial.isContended() ? 2 : 1;
    trial.call(
        FRONT,
        "quote",
        trial
            .buildRequest()
            .with("parts", partCount)
            .with("amount", trial.drawBalance(500, 20_000)));
    trial.expectEqual(
        "quote part count", trial.readDocument("quote").getFieldNames().size(), partCount);
  }

  private static void collectApprovals(Trial trial) {
    trial.call(PEER, "approve", trial.buildRequest());
    trial.expectEqual(
        "approval count", trial.readDocument("quote").getLong("approvals"), Quotes.CHAIN_LENGTH);
  }

  private static void requestBonus(Trial trial) {
    long amount = trial.drawAmount(10, 400);
    trial.call(
        FRONT,
        "request",
        trial
            .buildSlowRequest(Loyalty.CREDIT_TIMEOUT.toMillis() + SLOW_MILLIS)
            .with("amount", amount));
    // A timed-out attempt may still be running, or may never have reached the service.
    Threads.waitUntil(
        "the bonus is credited", Http.DEFAULT_TIMEOUT, () -> trial.readLong("points") > 0);
    trial.expectEqual("points", trial.readLong("points"), amount);
  }

  private static void startThenCancel(Trial trial) {
    trial.call(FRONT, "start", trial.buildSlowRequest(SLOW_MILLIS));
    if (!trial.isContended()) {
      trial.waitForTasks(1);
    }
    trial.call(BACK, "cancel", trial.buildRequest());
    trial.waitForTasks(1);
    expectCancelled(trial);
  }

  /** Acts as the relay: its request overlaps the first one, but follows that request's writes. */
  private static void relayOutboxEntry(Trial trial) {
    var response =
        trial.shop().services().callAsync(FRONT, "start", trial.buildSlowRequest(SLOW_MILLIS));
    Threads.waitUntil(
        "the outbox entry exists",
        Http.DEFAULT_TIMEOUT,
        () -> response.isDone() || trial.redis().get(trial.getKey("outbox")).isPresent());
    trial.call(BACK, "cancel", trial.buildRequest());
    response.join();
    expectCancelled(trial);
  }

  private static void expectCancelled(Trial trial) {
    trial.expectEqual(
        "subscription state", trial.readDocument("subscription").getText("state"), "cancelled");
  }

  private static void completeBothParts(Trial trial) {
    trial.call(BACK, "open", trial.buildRequest());
    for (String parts :
        trial.isContended() ? List.of("picking,billing") : List.of("picking", "billing")) {
      trial.call(FRONT, "complete", trial.buildRequest().with("parts", parts));
    }
    trial.expectEqual(
        "shipment", trial.redis().get(trial.getKey("shipment")).orElse("absent"), "released");
  }
}
