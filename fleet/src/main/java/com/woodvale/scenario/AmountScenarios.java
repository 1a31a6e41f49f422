package com.woodvale.scenario;

import static com.woodvale.platform.Role.BACK;
import static com.woodvale.platform.Role.FRONT;
import static com.woodvale.scenario.Scenario.serve;
import static com.woodvale.scenario.Scenario.serveReader;

import com.woodvale.scenario.Trial.Call;
import com.woodvale.shop.Billing;
import com.woodvale.shop.Deposits;
import com.woodvale.shop.Inventory;
import com.woodvale.shop.Loyalty;
import com.woodvale.shop.OneUseCodes;
import com.woodvale.shop.Pages;
import com.woodvale.shop.Wallets;
import com.woodvale.util.Document;
import java.util.List;
import java.util.function.LongSupplier;

/** Lost and repeated amounts that resemble times, counters or guarded writes. */
final class AmountScenarios {

  private static final long LARGE_BALANCE = 1_800_000_000;

  private AmountScenarios() {}

  static List<Variant> defineVariants() {
    var open = serve(BACK, "open", Wallets::openWallet);
    var increment = serve(FRONT, "deposit", Deposits::depositByIncrement);
    var large =
        new Scenario(73, "large-balance", trial -> depositTwice(trial, LARGE_BALANCE), open)
            .withReader("reward", Billing.payReward("balance"));
    var deposit =
        new Scenario(
                73, "deposit", trial -> depositTwice(trial, trial.drawBalance(200, 9000)), open)
            .withReader("reward", Billing.payReward("balance"));
    var extension =
        new Scenario(73, "extension", AmountScenarios::extendTwice)
            .withReader("page", Pages.showDocument("subscription"));
    var sweep =
        new Scenario(73, "sweep", AmountScenarios::depositDuringSweep, open, increment)
            .withReader("reward", Billing.payReward("balance"))
            .withReader("page", Pages.showValue("settled"));
    var issue = serve(BACK, "issue", OneUseCodes::issueCode);
    var unit =
        new Scenario(
            74,
            "unit-coupon",
            trial -> redeemTwice(trial, 1, () -> trial.readLong("points")),
            issue);
    var ledger =
        new Scenario(
            74,
            "ledger-coupon",
            trial ->
                redeemTwice(
                    trial,
                    trial.drawAmount(10, 400),
                    () -> trial.redis().executeForLong("LLEN", trial.getKey("ledger"))),
            issue);
    var echo =
        new Scenario(
            74, "echoed-stock", LimitScenarios::sellOut, serve(BACK, "stock", Inventory::setStock));
    var creditPoint = serve(FRONT, "redeem", OneUseCodes.redeemAfterCheck(Loyalty::earnPoints));
    var appendCredit =
        serve(FRONT, "redeem", OneUseCodes.redeemAfterCheck(OneUseCodes::appendCredit));
    var pointsPage = serveReader(BACK, "page", Pages.showValue("points"));
    var ledgerPage = serveReader(BACK, "page", Pages.showList("ledger"));
    return List.of(
        large.defineBug(
            "rewrite", "increment", serve(FRONT, "deposit", Deposits::depositByRewrite)),
        large.defineTwin("increment", increment),
        deposit.defineBug(
            "ignored-conflict",
            "retry",
            serve(FRONT, "deposit", Deposits::depositIgnoringConflict)),
        deposit.defineBug(
            "late-watch", "retry", serve(FRONT, "deposit", Deposits::depositWatchingAfterRead)),
        deposit.defineBug(
            "two-scripts", "retry", serve(FRONT, "deposit", Deposits::depositByTwoScripts)),
        deposit.defineBug("getset", "retry", serve(FRONT, "deposit", Deposits::depositByGetSet)),
        deposit.defineTwin("retry", serve(FRONT, "deposit", Deposits::depositWithRetries)),
        extension
            .defineBug(
                "rewrite", "compare-and-set", serve(FRONT, "extend", Deposits::extendByRewrite))
            .withExpectation(Expectation.CONFIRMED),
        extension.defineTwin(
            "compare-and-set", serve(FRONT, "extend", Deposits::extendByCompareAndSet)),
        sweep.defineBug("reset", "subtract", serve(BACK, "sweep", Deposits::sweepAndReset)),
        sweep.defineTwin("subtract", serve(BACK, "sweep", Deposits::sweepAndSubtract)),
        sweep.defineTwin("getset", serve(BACK, "sweep", Deposits::sweepByGetSet)),
        unit.defineBug("balance-page", "getset", creditPoint, pointsPage),
        unit.defineRace("unread", Expectation.INCONCLUSIVE, creditPoint),
        unit.defineTwin(
            "getset",
            serve(FRONT, "redeem", OneUseCodes.redeemByGetSet(Loyalty::earnPoints)),
            pointsPage),
        ledger.defineBug("statement-page", "getset", appendCredit, ledgerPage),
        ledger.defineRace("unread", Expectation.INCONCLUSIVE, appendCredit),
        ledger.defineTwin(
            "getset",
            serve(FRONT, "redeem", OneUseCodes.redeemByGetSet(OneUseCodes::appendCredit)),
            ledgerPage),
        echo.defineBug(
            "check-first", "script", serve(FRONT, "reserve", Inventory::reserveAndShowStock)),
        echo.defineTwin("script", serve(FRONT, "reserve", Inventory::reserveByScriptAfterCheck)));
  }

  private static void depositTwice(Trial trial, long balance) {
    long amount = trial.drawAmount(10, 400);
    trial.call(BACK, "open", trial.buildRequest().with("amount", balance));
    trial.raceCustomers(2, "deposit", amount);
    trial.expectEqual("balance", trial.readLong("balance"), balance + 2 * amount);
  }

  private static void extendTwice(Trial trial) {
    trial.call(FRONT, "extend", trial.buildRequest());
    long paidUntil = trial.readDocument("subscription").getLong("paid_until");
    trial.raceRequests(FRONT, "extend", trial.buildRequest(), trial.buildRequest());
    trial.expectEqual(
        "end of the paid period",
        trial.readDocument("subscription").getLong("paid_until"),
        paidUntil + 2 * Deposits.PERIOD.toSeconds());
  }

  private static void depositDuringSweep(Trial trial) {
    long balance = trial.drawBalance(200, 9000);
    long amount = trial.drawAmount(10, 400);
    trial.call(BACK, "open", trial.buildRequest().with("amount", balance));
    trial.raceCalls(
        new Call(BACK, "sweep", trial.buildSlowRequest()),
        new Call(FRONT, "deposit", trial.buildRequest().with("amount", amount)));
    trial.expectEqual(
        "sum of the balance and the settled total",
        trial.readLong("balance") + trial.readLong("settled"),
        balance + amount);
  }

  private static void redeemTwice(Trial trial, long amount, LongSupplier creditCount) {
    trial.call(BACK, "issue", trial.buildRequest());
    Document request = trial.buildRequest().with("amount", amount);
    trial.raceRequests(FRONT, "redeem", request, request);
    trial.expectEqual("credit count", creditCount.getAsLong(), 1);
  }
}
