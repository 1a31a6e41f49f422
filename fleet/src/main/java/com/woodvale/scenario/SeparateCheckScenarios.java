package com.woodvale.scenario;

import static com.woodvale.platform.Role.BACK;
import static com.woodvale.platform.Role.FRONT;
import static com.woodvale.scenario.Scenario.serve;

import com.woodvale.platform.Component;
import com.woodvale.shop.Billing;
import com.woodvale.shop.Pages;
import com.woodvale.shop.Preorders;
import com.woodvale.shop.Referrals;
import com.woodvale.shop.Registrations;
import com.woodvale.shop.SqlStock;
import com.woodvale.util.Document;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Races that two requests do not show when each runs alone: the check or its effect lies elsewhere.
 */
final class SeparateCheckScenarios {
  private static final long CONSUMER_DELAY_MILLIS = 10_000;
  private static final int CONSUMER_THREAD_COUNT = 12;

  private SeparateCheckScenarios() {}

  static List<Variant> defineVariants() {
    var referral =
        new Scenario(
                31,
                "referral",
                SeparateCheckScenarios::referTwice,
                serve(FRONT, "refer", Referrals::requestBonus))
            .withReader("reward", Billing.payReward("points"));
    var lateBranches = defineBranchScenario("late-branches", "0,400,400");
    var allBranches = defineBranchScenario("all-branches", "0,0,0");
    List<Variant> variants = new ArrayList<>(definePreorders(32, "preorder", Preorders.REDIS));
    variants.addAll(
        definePreorders(
            32,
            "queued-preorder",
            Preorders.REDIS,
            new Component.Subscriber(1, Preorders.REDIS::storeOrder)));
    variants.add(
        referral.defineBug(
            "check-at-request",
            "check-at-consumer",
            new Component.Subscriber(
                CONSUMER_THREAD_COUNT,
                (shop, message) -> Referrals.grantBonus(shop, message, false))));
    variants.add(
        referral.defineTwin(
            "check-at-consumer",
            new Component.Subscriber(
                CONSUMER_THREAD_COUNT,
                (shop, message) -> Referrals.grantBonus(shop, message, true))));
    for (Scenario scenario : List.of(lateBranches, allBranches)) {
      variants.add(
          scenario.defineBug(
              "check-first", "count-first", serve(BACK, "claim", Referrals::checkThenCountBonus)));
      variants.add(
          scenario.defineTwin("count-first", serve(BACK, "claim", Referrals::countThenCheckBonus)));
    }
    return variants;
  }

  static List<Variant> defineSqlVariants() {
    var warmCache =
        new Scenario(
            35,
            "warm-cache",
            trial -> SqlScenarios.readDuringRestock(trial, true),
            serve(BACK, "stock", SqlStock::createStock),
            serve(FRONT, "read", SqlStock::readThroughCache));
    var registration =
        new Scenario(
                36,
                "registration",
                SeparateCheckScenarios::registerTwice,
                serve(FRONT, "register", Registrations::registerCustomer))
            .withReader("page", Pages.showRows(Registrations.QUERY));
    List<Variant> variants =
        new ArrayList<>(
            definePreorders(
                34,
                "sql-preorder",
                Preorders.SQL,
                new Component.Table(
                    "units", "sku BIGINT NOT NULL UNIQUE, quantity BIGINT NOT NULL"),
                new Component.Table(
                    "preorders", "order_id BIGINT NOT NULL UNIQUE, amount BIGINT NOT NULL")));
    Collections.addAll(
        variants,
        warmCache
            .defineBug(
                "before-commit",
                "after-commit",
                serve(BACK, "restock", SqlStock::restockEvictingBeforeCommit))
            .withExpectation(Expectation.CONFIRMED),
        warmCache.defineTwin(
            "after-commit", serve(BACK, "restock", SqlStock::restockEvictingAfterCommit)),
        registration.defineBug(
            "myisam",
            "unique-index",
            new Component.Table(
                "registrations", "customer_id BIGINT NOT NULL, amount BIGINT NOT NULL", false)),
        registration.defineTwin(
            "unique-index",
            new Component.Table(
                "registrations",
                "customer_id BIGINT NOT NULL UNIQUE, amount BIGINT NOT NULL",
                false)));
    return variants;
  }

  private static Scenario defineBranchScenario(String name, String contendedAttachments) {
    return new Scenario(
            33,
            name,
            trial -> claimThreeBonuses(trial, contendedAttachments),
            serve(FRONT, "refer", Referrals::claimInParallel))
        .withReader("reward", Billing.payReward("points"));
  }

  private static List<Variant> definePreorders(
      int row, String name, Preorders store, Component... ownComponents) {
    List<Component> components = new ArrayList<>(List.of(ownComponents));
    boolean queued = components.stream().anyMatch(Component.Subscriber.class::isInstance);
    Collections.addAll(
        components,
        serve(BACK, "offer", store::offerLastUnit),
        serve(FRONT, "order", (shop, request) -> store.placeOrder(shop, request, queued)));
    var scenario =
        new Scenario(
                row,
                name,
                trial -> orderThenPay(trial, store, queued),
                components,
                Scenario.Pacing.TRIAL_RATE)
            .withReader("page", store::showStock);
    return List.of(
        scenario.defineBug(
            "check-at-order",
            "check-at-payment",
            serve(BACK, "pay", (shop, request) -> store.payOrder(shop, request, false))),
        scenario.defineTwin(
            "check-at-payment",
            serve(BACK, "pay", (shop, request) -> store.payOrder(shop, request, true))));
  }

  private static void referTwice(Trial trial) {
    long amount = trial.drawAmount(10, 400);
    List<Document> responses = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      responses.add(
          trial.call(
              FRONT,
              "refer",
              trial
                  .buildSlowRequest(CONSUMER_DELAY_MILLIS)
                  .with("friend", "ann")
                  .with("amount", amount)));
      if (!trial.isContended()) {
        trial.waitForTasks(1);
      }
    }
    trial.waitForTasks(Trial.countAccepted(responses));
    trial.expectEqual("points", trial.readLong("points"), amount);
  }

  /** No two requests overlap. In a contended trial, both customers order before either pays. */
  private static void orderThenPay(Trial trial, Preorders store, boolean queued) {
    trial.call(BACK, "offer", trial.buildRequest());
    for (int customerCount : trial.isContended() ? List.of(2) : List.of(1, 1)) {
      List<Document> orders =
          Stream.generate(
                  () ->
                      trial.call(
                          FRONT,
                          "order",
                          trial.buildRequest().with("amount", trial.drawAmount(500, 9000))))
              .limit(customerCount)
              .filter(Document::isAccepted)
              .toList();
      if (queued) {
        trial.waitForTasks(orders.size());
      }
      orders.forEach(
          order ->
              trial.call(BACK, "pay", trial.buildRequest().with("order", order.getLong("order"))));
    }
    trial.expectEqual("stock", store.readStock(trial.shop(), trial.id()), 0);
  }

  private static void claimThreeBonuses(Trial trial, String contendedAttachments) {
    long amount = trial.drawAmount(10, 400);
    for (String attachments :
        trial.isContended() ? List.of(contendedAttachments) : List.of("0", "0", "0")) {
      trial.call(
          FRONT,
          "refer",
          trial.buildRequest().with("attachments", attachments).with("amount", amount));
    }
    trial.expectEqual("points", trial.readLong("points"), Referrals.MAX_BONUS_COUNT * amount);
  }

  private static void registerTwice(Trial trial) {
    long amount = trial.drawAmount(500, 9000);
    trial.raceRequests(
        FRONT,
        "register",
        trial.buildRequest().with("amount", amount),
        trial.buildRequest().with("amount", amount));
    trial.expectEqual(
        "registration count",
        trial.shop().repository().queryRows(Registrations.QUERY, trial.id()).size(),
        1);
  }
}
