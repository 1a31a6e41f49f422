package com.woodvale.scenario;

import static com.woodvale.platform.Role.BACK;
import static com.woodvale.platform.Role.FRONT;
import static com.woodvale.scenario.Scenario.serve;

import com.woodvale.platform.Component.Subscriber;
import com.woodvale.scenario.Trial.Call;
import com.woodvale.shop.Orders;
import com.woodvale.shop.Pages;
import com.woodvale.shop.Payments;
import com.woodvale.util.Document;
import java.util.List;

/** Two requests that both find an order pending. */
final class PaymentScenarios {
  private PaymentScenarios() {}

  static List<Variant> defineVariants() {
    var create = serve(BACK, "create", Orders::createOrder);
    var payment =
        new Scenario(3, "payment", PaymentScenarios::payTwice, create)
            .withReader("page", Pages.showDocument("order"));
    var repeatedCreate =
        new Scenario(7, "repeated-create", PaymentScenarios::createTwice)
            .withReader("page", Pages.showDocument("order"));
    var repeatedCancel =
        new Scenario(7, "repeated-cancel", PaymentScenarios::cancelTwice, create)
            .withReader("page", Pages.showDocument("order"));
    var confirmation =
        new Scenario(7, "confirmation", PaymentScenarios::confirmByWebhookAndRedirect, create)
            .withReader("page", Pages.showDocument("order"));
    var transition =
        new Scenario(8, "transition", PaymentScenarios::payAndCancel, create)
            .withReader("page", Pages.showDocument("order"));
    return List.of(
        payment.defineBug(
            "check-first", "compare-and-set", serve(FRONT, "pay", Payments::payIfPending)),
        payment.defineTwin("compare-and-set", serve(FRONT, "pay", Payments::payAfterTransition)),
        payment.defineTwin("claim", serve(FRONT, "pay", Payments::payAfterClaim)),
        payment
            .defineTwin("idempotency-key", serve(FRONT, "pay", Payments::payWithIdempotencyKey))
            .withAcceptedRepeats(),
        payment.defineTwin("refund", serve(FRONT, "pay", Payments::payOrRefund)),
        payment.defineTwin(
            "queued-refund",
            serve(FRONT, "pay", Payments::payOrQueueRefund),
            new Subscriber(1, Payments::refundCharge)),
        payment.defineTwin("gateway-rejects", serve(FRONT, "pay", Payments::payByCapture)),
        repeatedCreate
            .defineTwin("check-first", serve(FRONT, "create", Orders::createIfAbsent))
            .withAcceptedRepeats(),
        repeatedCancel
            .defineTwin("check-first", serve(FRONT, "cancel", Orders::markCancelled))
            .withAcceptedRepeats(),
        confirmation
            .defineTwin(
                "check-first",
                serve(FRONT, "redirect", Orders::markPaid),
                serve(BACK, "webhook", Orders::markPaid))
            .withAcceptedRepeats(),
        transition.defineBug(
            "check-first",
            "compare-and-set",
            serve(FRONT, "pay", Orders::markPaid),
            serve(BACK, "cancel", Orders::markCancelled)),
        transition.defineTwin(
            "compare-and-set",
            serve(FRONT, "pay", Orders::markPaidAtomically),
            serve(BACK, "cancel", Orders::markCancelledAtomically)));
  }

  private static void payTwice(Trial trial) {
    trial.openGatewayAccount();
    long amount = createOrder(trial);
    List<Document> responses =
        trial.raceRequests(
            FRONT,
            "pay",
            trial.buildRequest().with("amount", amount),
            trial.buildRequest().with("amount", amount));
    if (responses.stream().anyMatch(response -> response.hasText("refund", "queued"))) {
      trial.waitForTasks(1);
    }
    trial.expectEqual("net charge count", trial.readNetChargeCount(), 1);
    expectStatus(trial, "paid");
  }

  private static void createTwice(Trial trial) {
    Document request = trial.buildRequest().with("amount", trial.drawAmount(500, 20_000));
    trial.raceRequests(FRONT, "create", request, request);
    trial.expectEqual(
        "order amount", trial.readDocument("order").getLong("amount"), request.getLong("amount"));
  }

  private static void cancelTwice(Trial trial) {
    createOrder(trial);
    Document request = trial.buildRequest();
    trial.raceRequests(FRONT, "cancel", request, request);
    expectStatus(trial, "cancelled");
  }

  private static void confirmByWebhookAndRedirect(Trial trial) {
    createOrder(trial);
    trial.raceCalls(
        new Call(FRONT, "redirect", trial.buildRequest()),
        new Call(BACK, "webhook", trial.buildRequest()));
    expectStatus(trial, "paid");
  }

  private static void payAndCancel(Trial trial) {
    createOrder(trial);
    for (Document response :
        trial.raceCalls(
            new Call(FRONT, "pay", trial.buildRequest()),
            new Call(BACK, "cancel", trial.buildRequest()))) {
      if (response.isAccepted()) {
        expectStatus(trial, response.getText("status"));
      }
    }
  }

  /** Returns the order's amount. */
  static long createOrder(Trial trial) {
    return trial
        .call(BACK, "create", trial.buildRequest().with("amount", trial.drawAmount(500, 20_000)))
        .getLong("amount");
  }

  static void expectStatus(Trial trial, String expected) {
    trial.expectEqual("order status", trial.readDocument("order").getText("status"), expected);
  }
}
