package com.woodvale.scenario;

import static com.woodvale.platform.Role.BACK;
import static com.woodvale.platform.Role.FRONT;
import static com.woodvale.scenario.Scenario.serve;

import com.woodvale.gateway.GatewayPaths;
import com.woodvale.platform.Component;
import com.woodvale.platform.Handler;
import com.woodvale.scenario.Trial.Call;
import com.woodvale.shop.Billing;
import com.woodvale.shop.Inventory;
import com.woodvale.shop.Leases;
import com.woodvale.shop.Orders;
import com.woodvale.shop.Pages;
import com.woodvale.shop.Payments;
import com.woodvale.shop.Profiles;
import com.woodvale.shop.TokenLock;
import com.woodvale.shop.Verifications;
import com.woodvale.util.Document;
import com.woodvale.util.Http;
import com.woodvale.util.Threads;
import java.util.List;
import java.util.stream.Stream;

/** Requests that a token, a lease, a callback or their client keeps in order. */
final class ExclusionScenarios {

  private ExclusionScenarios() {}

  static List<Variant> defineVariants() {
    var token =
        new Scenario(60, "token-lock", trial -> LockScenarios.debitTwice(trial, FRONT, "debit"))
            .withReader("reward", Billing.payReward("balance"));
    var lease =
        new Scenario(60, "lease", ExclusionScenarios::settleTwice)
            .withReader("dashboard", Pages.showValue("elections"));
    var callback =
        new Scenario(61, "callback", ExclusionScenarios::callBackDuringVerification)
            .withReader("page", Pages.showDocument("verification"));
    var nested =
        new Scenario(61, "nested-call", ExclusionScenarios::verifyInternally)
            .withReader("page", Pages.showDocument("verification"));
    var puts =
        new Scenario(62, "sequential-puts", ExclusionScenarios::renameInSequence)
            .withReader("page", Pages.showDocument("profile"))
            .withReader("history", Pages.showList("history"));
    var confirmations =
        new Scenario(
                62,
                "three-confirmations",
                ExclusionScenarios::confirmThreeTimes,
                serve(BACK, "create", Orders::createOrder))
            .withReader("page", Pages.showDocument("order"));
    var buyers =
        new Scenario(
                62,
                "buyers-and-return",
                ExclusionScenarios::reserveTwiceDuringReturn,
                serve(BACK, "stock", Inventory::setStock),
                serve(BACK, "return", Inventory::receiveReturnAtomically))
            .withReader("page", Pages.showValue("stock"));
    return List.of(
        token.defineBug(
            "early-release",
            "blpop",
            serve(BACK, "open", TokenLock.BLOCKING_LIST::openWallet),
            serve(FRONT, "debit", TokenLock.BLOCKING_LIST::debitAfterRelease)),
        token.defineTwin("blpop", serveWallet(TokenLock.BLOCKING_LIST)),
        token.defineTwin("lpop", serveWallet(TokenLock.POLLED_LIST)),
        token.defineTwin("brpoplpush", serveWallet(TokenLock.TWO_LISTS)),
        token.defineTwin("spop", serveWallet(TokenLock.SET)),
        token.defineTwin("zpopmin", serveWallet(TokenLock.SORTED_SET)),
        lease.defineBug("check-first", "claim", serve(FRONT, "settle", Leases::settleAfterCheck)),
        lease.defineTwin("claim", serve(FRONT, "settle", Leases::settleAfterClaim)),
        lease.defineTwin(
            "counted-election", serve(FRONT, "settle", Leases::settleAfterCheckAndClaim)),
        lease.defineTwin(
            "write-then-verify", serve(FRONT, "settle", Leases::settleIfFirstCandidate)),
        callback.defineTwin(
            "append", serveVerification(Verifications::callGateway, Verifications::appendStep)),
        callback.defineTwin(
            "fields", serveVerification(Verifications::callGateway, Verifications::addStepField)),
        nested.defineTwin(
            "append", serveVerification(Verifications::callOwnVerifier, Verifications::appendStep)),
        puts.defineTwin("replace", serveRename(Profiles::replaceProfile)),
        puts.defineTwin("late-history", serveRename(Profiles::replaceAndLogLater)),
        puts.defineTwin("rewrite", serveRename(Profiles::renameAndCountVersion)),
        confirmations
            .defineTwin("check-first", serve(FRONT, "confirm", Orders::markPaid))
            .withAcceptedRepeats(),
        confirmations
            .defineTwin(
                "idempotent-charge", serve(FRONT, "confirm", Payments::payWithIdempotencyKey))
            .withAcceptedRepeats(),
        buyers.defineTwin(
            "precheck", serve(FRONT, "reserve", Inventory::reserveByScriptAfterCheck)),
        buyers.defineTwin("compensate", serve(FRONT, "reserve", Inventory::reserveOrCompensate)));
  }

  private static Component[] serveWallet(TokenLock lock) {
    return new Component[] {
      serve(BACK, "open", lock::openWallet), serve(FRONT, "debit", lock::debitWallet)
    };
  }

  private static Component[] serveVerification(Handler verifier, Handler noteStep) {
    return new Component[] {
      serve(FRONT, "verify", Verifications.verifyThrough(verifier, noteStep)),
      serve(BACK, "callback", noteStep)
    };
  }

  private static Component[] serveRename(Handler handler) {
    return new Component[] {serve(FRONT, "rename", handler), serve(BACK, "correct", handler)};
  }

  static void settleTwice(Trial trial) {
    trial.openGatewayAccount();
    trial.raceCustomers(2, "settle", trial.drawAmount(500, 20_000));
    trial.expectEqual("payout count", trial.readPayoutCount(), 1);
  }

  /** Acts as the verifier, which calls back before it responds. */
  private static void callBackDuringVerification(Trial trial) {
    trial.openGatewayAccount();
    var response = trial.shop().services().callAsync(FRONT, "verify", trial.buildRequest());
    Threads.waitUntil(
        "the gateway has the verification",
        Http.DEFAULT_TIMEOUT,
        () -> trial.callGateway(GatewayPaths.READ_ACCOUNT, 0).getLong("pending_verifications") > 0);
    trial.call(BACK, "callback", trial.buildRequest().with("step", "checked"));
    trial.callGateway(GatewayPaths.FINISH_VERIFICATION, 0);
    response.join();
    expectAllSteps(trial);
  }

  private static void verifyInternally(Trial trial) {
    trial.call(FRONT, "verify", trial.buildRequest());
    expectAllSteps(trial);
  }

  private static void expectAllSteps(Trial trial) {
    String record = trial.readDocument("verification").toString();
    trial.expectTrue(
        Stream.of("started", "checked", "finished").allMatch(record::contains),
        "a step is missing from " + record);
  }

  private static void renameInSequence(Trial trial) {
    trial.call(FRONT, "rename", trial.buildSlowRequest().with("name", "Corner Store"));
    trial.call(FRONT, "rename", trial.buildRequest().with("name", "Garden Supply"));
    trial.call(BACK, "correct", trial.buildRequest().with("name", "Garden Supplies"));
    trial.expectEqual("name", trial.readDocument("profile").getText("name"), "Garden Supplies");
  }

  private static void confirmThreeTimes(Trial trial) {
    trial.openGatewayAccount();
    trial.raceCustomers(3, "confirm", PaymentScenarios.createOrder(trial));
    PaymentScenarios.expectStatus(trial, "paid");
    trial.expectTrue(trial.readNetChargeCount() <= 1, "the order was charged more than once");
  }

  private static void reserveTwiceDuringReturn(Trial trial) {
    trial.call(BACK, "stock", trial.buildRequest().with("quantity", 1));
    List<Document> responses =
        trial.raceCalls(
            new Call(FRONT, "reserve", trial.buildRequest().with("quantity", 1)),
            new Call(FRONT, "reserve", trial.buildRequest().with("quantity", 1)),
            new Call(BACK, "return", trial.buildRequest().with("quantity", 1)));
    trial.expectEqual(
        "stock", trial.readLong("stock"), 2 - Trial.countAccepted(responses.subList(0, 2)));
  }
}
