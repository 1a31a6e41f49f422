package com.woodvale.scenario;

import static com.woodvale.platform.Role.BACK;
import static com.woodvale.platform.Role.FRONT;
import static com.woodvale.scenario.Scenario.serve;

import com.woodvale.gateway.GatewayPaths;
import com.woodvale.platform.Component;
import com.woodvale.platform.Handler;
import com.woodvale.platform.Role;
import com.woodvale.scenario.Trial.Call;
import com.woodvale.scenario.Variant.Placement;
import com.woodvale.shop.Billing;
import com.woodvale.shop.Cashback;
import com.woodvale.shop.GiftCards;
import com.woodvale.shop.Pages;
import com.woodvale.shop.Wallets;
import com.woodvale.util.Document;
import com.woodvale.util.Threads;
import java.time.Duration;
import java.util.List;

/** Balances whose updates are, or only appear to be, mutually exclusive. */
final class LockScenarios {
  private static final Duration JOB_DELAY = Duration.ofMillis(250);

  private LockScenarios() {}

  static List<Variant> defineVariants() {
    var open = serve(BACK, "open", Wallets::openWallet);
    var wallet =
        new Scenario(10, "wallet", trial -> debitTwice(trial, FRONT, "bill"), open)
            .withReader("page", Pages.showValue("balance"))
            .withReader("reward", Billing.payReward("balance"));
    var card =
        new Scenario(11, "gift-card", trial -> debitTwice(trial, BACK, "debit"), open)
            .withReader("page", Pages.showValue("balance"));
    var cashback =
        new Scenario(
                20,
                "cashback",
                LockScenarios::debitDuringJob,
                open,
                serve(FRONT, "enroll", Cashback::enrollWallet),
                serve(FRONT, "debit", Wallets::debitUnderWalletLock))
            .withReader("page", Pages.showValue("balance"))
            .withReader("reward", Billing.payReward("balance"))
            .withPacing(Scenario.Pacing.EXCLUSIVE);
    return List.of(
        wallet.defineBug(
            "read-before-lock", "decrement", serveDebits(Wallets::readThenLockAndDebit)),
        wallet.defineBug(
            "two-lock-names",
            "decrement",
            serve(FRONT, "debit", Wallets::debitUnderWalletLock),
            serve(FRONT, "bill", Wallets::debitUnderBillingLock)),
        wallet.defineBug("lease-expires", "decrement", serveDebits(Wallets::debitUnderShortLease)),
        wallet.defineTwin("decrement", serveDebits(Wallets::debitAtomically)),
        wallet.defineTwin("spin-lock", serveDebits(Wallets::debitUnderWalletLock)),
        wallet.defineTwin("try-lock", serveDebits(Wallets::debitUnlessLocked)),
        wallet.defineTwin("fencing-token", serveDebits(Wallets::debitWithFencingToken)),
        wallet.defineTwin("external-lock", serveDebits(Wallets::debitUnderExternalLock)),
        wallet.defineTwin(
            "lock-service",
            serve(FRONT, "debit", Wallets::debitUnderServiceLock),
            serve(FRONT, "bill", Wallets::debitUnderServiceLock),
            serve(BACK, "lock", Wallets::grantLock),
            serve(BACK, "unlock", Wallets::releaseLock)),
        card.defineBug(
                "monitor-replicated",
                "decrement",
                serve(BACK, "debit", GiftCards::debitUnderMonitor))
            .withPlacement(Placement.MULTIPLE_INSTANCES),
        card.defineTwin("decrement", serve(BACK, "debit", Wallets::debitAtomically)),
        card.defineTwin("monitor", serve(BACK, "debit", GiftCards::debitUnderMonitor))
            .withPlacement(Placement.SINGLE_INSTANCE),
        card.defineTwin("writer-thread", serve(BACK, "debit", GiftCards::debitOnWriterThread))
            .withPlacement(Placement.SINGLE_INSTANCE),
        cashback
            .defineBug(
                "write-back", "recheck", new Component.Job(JOB_DELAY, Cashback::payFromEarlierRead))
            .withPlacement(Placement.SINGLE_INSTANCE),
        cashback
            .defineTwin("recheck", new Component.Job(JOB_DELAY, Cashback::payAfterRecheck))
            .withPlacement(Placement.SINGLE_INSTANCE));
  }

  private static Component[] serveDebits(Handler handler) {
    return new Component[] {serve(FRONT, "debit", handler), serve(FRONT, "bill", handler)};
  }

  static void debitTwice(Trial trial, Role role, String secondOperation) {
    trial.openGatewayAccount();
    long balance = openWallet(trial);
    long firstAmount = trial.drawAmount(20, 40);
    long secondAmount = trial.drawAmount(40, 60);
    List<Document> responses =
        trial.raceCalls(
            new Call(
                role,
                "debit",
                trial
                    .buildSlowRequest(3 * Wallets.SHORT_LEASE.toMillis())
                    .with("amount", firstAmount)),
            new Call(role, secondOperation, trial.buildRequest().with("amount", secondAmount)));
    long debited =
        (responses.get(0).isAccepted() ? firstAmount : 0)
            + (responses.get(1).isAccepted() ? secondAmount : 0);
    trial.expectEqual("balance", trial.readLong("balance"), balance - debited);
  }

  private static void debitDuringJob(Trial trial) {
    long latencyMillis =
        trial.isContended() ? trial.context().profile().jobLatency().toMillis() : 0;
    trial.openGatewayAccount();
    trial.callGateway(GatewayPaths.SET_STATEMENT_LATENCY, latencyMillis);
    long balance = openWallet(trial);
    trial.call(FRONT, "enroll", trial.buildRequest());
    if (trial.isContended()) {
      Threads.sleepMillis(latencyMillis / 2);
    } else {
      trial.waitForTasks(1);
    }
    trial.call(FRONT, "debit", trial.buildRequest().with("amount", 30));
    trial.waitForTasks(1);
    trial.expectEqual(
        "balance", trial.readLong("balance"), balance - 30 + trial.readLong("payout"));
  }

  private static long openWallet(Trial trial) {
    long balance = trial.drawBalance(200, 9000);
    trial.call(BACK, "open", trial.buildRequest().with("amount", balance));
    return balance;
  }
}
