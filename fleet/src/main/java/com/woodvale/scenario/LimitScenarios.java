package com.woodvale.scenario;

import static com.woodvale.platform.Role.BACK;
import static com.woodvale.platform.Role.FRONT;
import static com.woodvale.scenario.Scenario.serve;

import com.woodvale.scenario.Trial.Call;
import com.woodvale.shop.Accounts;
import com.woodvale.shop.Inventory;
import com.woodvale.shop.Pages;
import com.woodvale.shop.Promotions;
import com.woodvale.util.Document;
import java.util.List;
import java.util.stream.LongStream;

/** Requests that pass one check of a limit and exceed it together. */
final class LimitScenarios {
  private LimitScenarios() {}

  static List<Variant> defineVariants() {
    var openAccounts = serve(BACK, "open", Accounts::openAccounts);
    var lastUnit =
        new Scenario(
                4, "last-unit", LimitScenarios::sellOut, serve(BACK, "stock", Inventory::setStock))
            .withReader("page", Pages.showValue("stock"));
    var gifts =
        new Scenario(
                4,
                "gift-limit",
                LimitScenarios::exhaustGifts,
                serve(BACK, "import", Promotions::importGiftCount))
            .withReader("page", Pages.showValue("gifts"));
    var coupon =
        new Scenario(
                7,
                "coupon",
                LimitScenarios::redeemCouponTwice,
                serve(BACK, "issue", Promotions::issueCoupon),
                serve(BACK, "receipt", Pages.showValue("discount")))
            .withReader("page", Pages.showDocument("coupon"));
    var withdrawal =
        new Scenario(9, "withdrawal", LimitScenarios::withdrawFromBothAccounts, openAccounts)
            .withReader("page", Accounts::displayTotal);
    var transfer = new Scenario(9, "transfer", LimitScenarios::displayDuringTransfer, openAccounts);
    var slots =
        new Scenario(21, "slots", LimitScenarios::bookThreeSlots)
            .withReader("page", Pages.showSet("bookings"));
    return List.of(
        lastUnit.defineBug(
            "check-first", "compensate", serve(FRONT, "reserve", Inventory::reserveAfterCheck)),
        lastUnit.defineTwin("compensate", serve(FRONT, "reserve", Inventory::reserveOrCompensate)),
        gifts.defineBug(
            "check-first", "compensate", serve(FRONT, "grant", Promotions::grantGiftAfterCheck)),
        gifts.defineTwin("compensate", serve(FRONT, "grant", Promotions::grantGiftOrCompensate)),
        coupon.defineBug(
            "check-first",
            "compare-and-set",
            serve(FRONT, "redeem", Promotions::redeemCouponAfterCheck)),
        coupon.defineTwin(
            "compare-and-set", serve(FRONT, "redeem", Promotions::redeemCouponAtomically)),
        withdrawal.defineBug(
            "write-skew", "watch-both", serve(FRONT, "withdraw", Accounts::withdrawAfterCheck)),
        withdrawal.defineTwin(
            "watch-both", serve(FRONT, "withdraw", Accounts::withdrawInTransaction)),
        transfer.defineTwin(
            "display-only",
            serve(FRONT, "transfer", Accounts::transferFunds),
            serve(BACK, "display", Accounts::displayTotal)),
        slots.defineBug(
            "count-first", "watch", serve(FRONT, "book", Promotions::bookSlotAfterCount)),
        slots.defineTwin("watch", serve(FRONT, "book", Promotions::bookSlotInTransaction)),
        slots.defineTwin("semaphore", serve(FRONT, "book", Promotions::bookSlotWithSemaphore)));
  }

  static void sellOut(Trial trial) {
    trial.call(BACK, "stock", trial.buildRequest().with("quantity", 3));
    raceTwoPairs(trial, "reserve");
    trial.expectEqual("stock", trial.readLong("stock"), 0);
  }

  private static void exhaustGifts(Trial trial) {
    trial.call(BACK, "import", trial.buildRequest().with("count", Promotions.GIFT_LIMIT - 3));
    raceTwoPairs(trial, "grant");
    trial.expectEqual("gift count", trial.readLong("gifts"), Promotions.GIFT_LIMIT);
  }

  /** Requests four of three remaining units. The first pair overlaps harmlessly. */
  private static void raceTwoPairs(Trial trial, String operation) {
    for (int pairIndex = 0; pairIndex < 2; pairIndex++) {
      trial.raceRequests(
          FRONT,
          operation,
          trial.buildRequest().with("quantity", 1),
          trial.buildRequest().with("quantity", 1));
    }
  }

  private static void redeemCouponTwice(Trial trial) {
    trial.call(BACK, "issue", trial.buildRequest());
    trial.raceRequests(
        FRONT,
        "redeem",
        trial.buildRequest().with("order", trial.id() + 1),
        trial.buildRequest().with("order", trial.id() + 2));
    long discountCount =
        LongStream.of(1, 2)
            .filter(
                offset ->
                    trial
                        .redis()
                        .get(trial.shop().getKey("discount", trial.id() + offset))
                        .isPresent())
            .count();
    trial.expectEqual("count of discounted orders", discountCount, 1);
    for (int offset = 1; offset <= 2; offset++) {
      trial.call(BACK, "receipt", trial.buildRequest().with("id", trial.id() + offset));
    }
  }

  private static void withdrawFromBothAccounts(Trial trial) {
    long balance = trial.drawBalance(50, 500);
    trial.call(BACK, "open", trial.buildRequest().with("amount", balance));
    trial.raceRequests(
        FRONT,
        "withdraw",
        trial.buildRequest().with("account", "cash").with("amount", balance + 20),
        trial.buildRequest().with("account", "credit").with("amount", balance + 20));
    trial.expectEqual(
        "sum of balances", trial.readLong("cash") + trial.readLong("credit"), balance - 20);
  }

  private static void displayDuringTransfer(Trial trial) {
    long balance = trial.drawBalance(50, 500);
    trial.call(BACK, "open", trial.buildRequest().with("amount", balance));
    trial.raceCalls(
        new Call(FRONT, "transfer", trial.buildRequest().with("amount", 30)),
        new Call(BACK, "display", trial.buildRequest()));
    trial.expectEqual(
        "sum of balances", trial.readLong("cash") + trial.readLong("credit"), 2 * balance);
  }

  private static void bookThreeSlots(Trial trial) {
    trial.raceRequests(
        FRONT,
        "book",
        LongStream.rangeClosed(0, Promotions.SLOT_CAPACITY)
            .mapToObj(offset -> trial.buildRequest().with("customer", trial.id() + offset))
            .toArray(Document[]::new));
    trial.expectEqual(
        "booking count",
        trial.redis().executeForLong("SCARD", trial.getKey("bookings")),
        Promotions.SLOT_CAPACITY);
  }
}
