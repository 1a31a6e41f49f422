package com.woodvale.scenario;

import static com.woodvale.platform.Role.BACK;
import static com.woodvale.platform.Role.FRONT;
import static com.woodvale.scenario.Scenario.serve;
import static com.woodvale.scenario.Scenario.serveReader;

import com.woodvale.gateway.GatewayPaths;
import com.woodvale.platform.Component;
import com.woodvale.platform.Component.Subscriber;
import com.woodvale.platform.Handler;
import com.woodvale.platform.Role;
import com.woodvale.scenario.Trial.Call;
import com.woodvale.shop.Billing;
import com.woodvale.shop.IdempotentCharges;
import com.woodvale.shop.Intake;
import com.woodvale.shop.Inventory;
import com.woodvale.shop.Loyalty;
import com.woodvale.shop.OrderActions;
import com.woodvale.shop.Orders;
import com.woodvale.shop.Outbox;
import com.woodvale.shop.Pages;
import com.woodvale.shop.Sagas;
import com.woodvale.util.Document;
import java.util.List;

/** Outboxes, idempotency tables and sagas. */
final class WorkflowScenarios {

  private WorkflowScenarios() {}

  static List<Variant> defineVariants() {
    var create = serve(BACK, "create", Outbox::createEntry);
    Handler relayToService = Outbox.relayTo(Outbox::sendToLoyaltyService);
    var deduplicate = serve(BACK, "credit", Loyalty::claimThenCreditBonus);
    var outboxPage = serveReader(BACK, "dashboard", Pages.showHash("outbox"));
    var relay =
        new Scenario(69, "relay", trial -> relayTwice(trial, 0), create)
            .withReader("reward", Billing.payReward("points"));
    var queuedRelay =
        new Scenario(
                69,
                "queued-relay",
                trial -> relayTwice(trial, 2),
                create,
                deduplicate,
                serve(FRONT, "relay", Intake::enqueueRequest),
                new Subscriber(2, relayToService::handle))
            .withReader("reward", Billing.payReward("points"));
    var payoutRelay =
        new Scenario(
            69, "payout-relay", WorkflowScenarios::createAndSettleTwice, create, outboxPage);
    var idempotency = new Scenario(70, "idempotency", WorkflowScenarios::repeatCharge);
    var setStock = serve(BACK, "stock", Inventory::setStock);
    var purchase =
        new Scenario(71, "paid-last-unit", WorkflowScenarios::buyLastUnit, setStock)
            .withReader("page", Pages.showValue("stock"));
    var bundle =
        new Scenario(
                71,
                "bundle",
                WorkflowScenarios::reserveInOppositeOrders,
                serve(BACK, "stock", Sagas::stockBundle))
            .withReader("page", Pages.showValue("desk"));
    var hold =
        new Scenario(
                71,
                "hold",
                WorkflowScenarios::sellDuringHold,
                setStock,
                serve(BACK, "sell", Inventory::reserveByScript))
            .withReader("page", Pages.showValue("stock"));
    var completion =
        new Scenario(
                71,
                "completion",
                WorkflowScenarios::completeTwice,
                serve(BACK, "authorize", Sagas::authorizePayment))
            .withReader("page", Pages.showDocument("order"));
    var lookup =
        new Scenario(
            72,
            "shared-lookup",
            WorkflowScenarios::repeatEachAction,
            serve(BACK, "create", Orders::createOrder),
            serve(Role.PEER, "lookup", Pages.showDocument("order")));
    return List.of(
        relay.defineBug(
            "plain-receiver",
            "deduplicated",
            serve(FRONT, "relay", relayToService),
            serve(BACK, "credit", Loyalty::earnPoints)),
        relay.defineTwin("deduplicated", serve(FRONT, "relay", relayToService), deduplicate),
        relay.defineTwin(
            "dashboard", serve(FRONT, "relay", relayToService), deduplicate, outboxPage),
        queuedRelay.defineTwin("deduplicated"),
        queuedRelay.defineTwin("dashboard", outboxPage),
        payoutRelay.defineTwin(
            "idempotency-key", serve(FRONT, "settle", Outbox.relayTo(Outbox::sendToGateway))),
        idempotency.defineBug(
            "store-last", "claim", serve(FRONT, "pay", IdempotentCharges::chargeThenStore)),
        idempotency.defineTwin("claim", serve(FRONT, "pay", IdempotentCharges::claimThenCharge)),
        idempotency.defineTwin(
            "wait", serve(FRONT, "pay", IdempotentCharges::claimOrWaitForResponse)),
        purchase.defineBug(
            "check-first", "reserve-first", serve(FRONT, "buy", Sagas::buyAfterCheck)),
        purchase.defineTwin("reserve-first", serve(FRONT, "buy", Sagas::reserveThenCharge)),
        purchase.defineTwin(
            "logged-saga",
            serve(FRONT, "buy", Sagas::chargeThenReserve),
            serveReader(BACK, "audit", Pages.showList("steps"))),
        bundle.defineTwin("compensate", serve(FRONT, "reserve", Sagas::reserveBundle)),
        hold.defineBug("restore", "increment", serve(FRONT, "hold", Sagas::holdThenRestore)),
        hold.defineTwin("increment", serve(FRONT, "hold", Sagas::holdThenIncrement)),
        completion.defineBug(
            "loser-refunds", "idempotent", serve(FRONT, "complete", Sagas::completeOrRefund)),
        completion.defineTwin("idempotent", serve(FRONT, "complete", Sagas::completeIdempotently)),
        lookup
            .defineBug("check-first", "claim", serveActions(OrderActions::actAfterLookup))
            .withRootCauseCount(3),
        lookup.defineTwin("claim", serveActions(OrderActions::actAfterClaim)));
  }

  private interface ActionFactory {
    Handler createAction(String fromStatus, String gatewayPath, String toStatus);
  }

  private static Component[] serveActions(ActionFactory factory) {
    return new Component[] {
      serve(FRONT, "charge", factory.createAction("pending", GatewayPaths.CHARGE, "paid")),
      serve(BACK, "refund", factory.createAction("paid", GatewayPaths.REFUND, "refunded")),
      serve(Role.PEER, "cancel", factory.createAction("refunded", GatewayPaths.PAYOUT, "cancelled"))
    };
  }

  static void relayTwice(Trial trial, int deliveryCount) {
    long amount = trial.drawAmount(10, 400);
    trial.call(BACK, "create", trial.buildRequest().with("amount", amount));
    trial.raceRequests(FRONT, "relay", trial.buildRequest(), trial.buildRequest());
    trial.waitForTasks(deliveryCount);
    trial.expectEqual("points", trial.readLong("points"), amount);
  }

  static void createAndSettleTwice(Trial trial) {
    trial.call(BACK, "create", trial.buildRequest().with("amount", trial.drawAmount(10, 400)));
    ExclusionScenarios.settleTwice(trial);
  }

  static void repeatCharge(Trial trial) {
    trial.openGatewayAccount();
    Document request = trial.buildRequest().with("amount", trial.drawAmount(500, 20_000));
    trial.raceRequests(FRONT, "pay", request, request);
    expectOneCharge(trial);
  }

  private static void buyLastUnit(Trial trial) {
    trial.openGatewayAccount();
    trial.call(BACK, "stock", trial.buildRequest().with("quantity", 1));
    trial.raceCustomers(2, "buy", trial.drawAmount(500, 20_000));
    trial.expectEqual("stock", trial.readLong("stock"), 0);
    expectOneCharge(trial);
  }

  private static void reserveInOppositeOrders(Trial trial) {
    trial.call(BACK, "stock", trial.buildRequest());
    long soldCount =
        Trial.countAccepted(
            trial.raceRequests(
                FRONT,
                "reserve",
                trial.buildRequest().with("first", "desk").with("second", "chair"),
                trial.buildRequest().with("first", "chair").with("second", "desk")));
    trial.expectTrue(soldCount <= 1, "one bundle was sold twice");
    for (String part : List.of("desk", "chair")) {
      trial.expectEqual(part + " stock", trial.readLong(part), 1 - soldCount);
    }
  }

  private static void sellDuringHold(Trial trial) {
    long stock = trial.drawBalance(20, 900);
    trial.call(BACK, "stock", trial.buildRequest().with("quantity", stock));
    trial.raceCalls(
        new Call(FRONT, "hold", trial.buildSlowRequest()),
        new Call(BACK, "sell", trial.buildRequest().with("quantity", 1)));
    trial.expectEqual("stock", trial.readLong("stock"), stock - 1);
  }

  private static void completeTwice(Trial trial) {
    trial.openGatewayAccount();
    Document request = trial.buildRequest().with("amount", trial.drawAmount(500, 20_000));
    trial.call(BACK, "authorize", request);
    trial.raceRequests(FRONT, "complete", request, request);
    expectOneCharge(trial);
  }

  private static void repeatEachAction(Trial trial) {
    trial.openGatewayAccount();
    Document request = trial.buildRequest().with("amount", PaymentScenarios.createOrder(trial));
    trial.raceRequests(FRONT, "charge", request, request);
    expectOneCharge(trial);
    long chargeCount = trial.readNetChargeCount();
    trial.raceRequests(BACK, "refund", request, request);
    trial.expectEqual("refund count", chargeCount - trial.readNetChargeCount(), 1);
    trial.raceRequests(Role.PEER, "cancel", request, request);
    trial.expectEqual("payout count", trial.readPayoutCount(), 1);
  }

  private static void expectOneCharge(Trial trial) {
    trial.expectEqual("net charge count", trial.readNetChargeCount(), 1);
  }
}
