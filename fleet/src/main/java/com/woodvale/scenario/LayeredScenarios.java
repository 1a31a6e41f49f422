package com.woodvale.scenario;

import static com.woodvale.platform.Role.BACK;
import static com.woodvale.platform.Role.FRONT;
import static com.woodvale.platform.Role.PEER;
import static com.woodvale.scenario.Scenario.serve;

import com.woodvale.platform.Component;
import com.woodvale.platform.Handler;
import com.woodvale.shop.LayeredOrders;
import com.woodvale.shop.Orders;
import com.woodvale.shop.Pages;
import com.woodvale.util.Document;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Races whose outcome is decided above or beside the services that make the accesses. A replay of
 * only those services gives the wrong verdict on each twin, or on a bug that its caller causes.
 */
final class LayeredScenarios {
  private LayeredScenarios() {}

  static List<Variant> defineVariants() {
    return Stream.of(defineDebits(), defineLastUnit(), definePayments(), defineConfirmations())
        .flatMap(List::stream)
        .toList();
  }

  private static List<Variant> defineDebits() {
    Scenario debit = defineScenario(90, "layered-debit", LayeredScenarios::debitTwice);
    Component overwrite = serve(PEER, "write", LayeredOrders::overwriteBalance);
    Component compareAndSet = serve(PEER, "write", LayeredOrders::compareAndSetBalance);
    return List.of(
        debit.defineBug(
            "unguarded", "caller-lock", overwrite, serveOrder(LayeredOrders::placeOrder)),
        debit.defineBug(
            "lock-per-customer",
            "caller-lock",
            overwrite,
            serveOrder(LayeredOrders.orderUnderLock("customer"))),
        debit.defineBug(
            "ignored-conflict",
            "caller-retry",
            compareAndSet,
            serveOrder(LayeredOrders::orderIgnoringConflict)),
        debit.defineTwin("caller-lock", overwrite, serveOrder(LayeredOrders.orderUnderLock("id"))),
        debit
            .defineTwin(
                "caller-monitor",
                overwrite,
                serveOrder(LayeredOrders::orderUnderMonitor),
                serve(BACK, "serialize", LayeredOrders::serializeOrder))
            .withPlacement(Variant.Placement.SINGLE_INSTANCE),
        debit.defineTwin(
            "sibling-lock",
            overwrite,
            serveOrder(LayeredOrders::orderWithTurn),
            serve(PEER, "enter", LayeredOrders::grantTurn),
            serve(PEER, "leave", LayeredOrders::endTurn)),
        debit.defineTwin(
            "caller-retry", compareAndSet, serveOrder(LayeredOrders::orderWithRetries)));
  }

  private static List<Variant> defineLastUnit() {
    Scenario unit = defineScenario(91, "layered-unit", LayeredScenarios::buyLastUnitTwice);
    Component decrement = serve(PEER, "write", LayeredOrders::decrementBalance);
    Component silentDecrement = serve(PEER, "write", LayeredOrders::decrementSilently);
    return List.of(
        unit.defineBug(
            "unguarded", "sibling-check", silentDecrement, serveOrder(LayeredOrders::placeOrder)),
        unit.defineBug(
                "no-compensation",
                "caller-compensates",
                decrement,
                serveOrder(LayeredOrders::orderOrRefuse))
            .withExpectation(Expectation.CONFIRMED),
        unit.defineTwin(
            "sibling-check",
            silentDecrement,
            serveOrder(LayeredOrders::orderAfterAllotment),
            serve(PEER, "allot", LayeredOrders::allotAmount)),
        unit.defineTwin(
            "caller-compensates",
            decrement,
            serveOrder(LayeredOrders::orderOrRestore),
            serve(PEER, "restore", LayeredOrders::restoreBalance)),
        unit.defineTwin(
            "consumer-compensates",
            decrement,
            serveOrder(LayeredOrders::orderOrQueueRestore),
            new Component.Subscriber(1, LayeredOrders::restoreBalance)),
        unit.defineTwin(
            "sibling-compensates",
            silentDecrement,
            serveOrder(LayeredOrders::orderThenVerify),
            serve(PEER, "verify", LayeredOrders::verifyBalance)));
  }

  private static List<Variant> definePayments() {
    Scenario payment = defineScenario(92, "layered-payment", LayeredScenarios::payTwice);
    Component charge = serve(PEER, "write", LayeredOrders::chargeBalance);
    return List.of(
        payment.defineBug(
            "unguarded", "sibling-check", charge, serveOrder(LayeredOrders::placeOrder)),
        payment.defineTwin(
            "sibling-check",
            charge,
            serveOrder(LayeredOrders::orderAfterAllotment),
            serve(PEER, "allot", LayeredOrders::allotAmount)),
        payment.defineTwin(
            "sibling-refunds",
            charge,
            serveOrder(LayeredOrders::orderThenReconcile),
            serve(PEER, "reconcile", LayeredOrders::refundSecondPayment)));
  }

  /** Two accepted confirmations leave the same order, but each one's checkout then charges. */
  private static List<Variant> defineConfirmations() {
    Scenario confirmation =
        new Scenario(
                93,
                "charged-confirmation",
                LayeredScenarios::confirmTwice,
                serve(BACK, "create", Orders::createOrder))
            .withReader("page", Pages.showDocument("order"));
    return List.of(
        confirmation.defineBug(
            "check-first", "compare-and-set", serve(FRONT, "confirm", Orders::markPaid)),
        confirmation.defineTwin(
            "compare-and-set", serve(FRONT, "confirm", Orders::markPaidAtomically)));
  }

  private static void confirmTwice(Trial trial) {
    PaymentScenarios.createOrder(trial);
    Document request = trial.buildRequest();
    trial.expectEqual(
        "the count of charged checkouts",
        Trial.countAccepted(trial.raceRequests(FRONT, "confirm", request, request)),
        1);
  }

  private static Scenario defineScenario(int row, String name, Consumer<Trial> workload) {
    return new Scenario(
            row,
            name,
            workload,
            serve(BACK, "open", LayeredOrders::openAccount),
            serve(PEER, "route", LayeredOrders::routeOrder),
            serve(PEER, "coordinate", LayeredOrders::coordinateOrder),
            serve(PEER, "read", LayeredOrders::readBalance))
        .withReader("page", Pages.showValue("balance"));
  }

  private static Component serveOrder(Handler handler) {
    return serve(FRONT, "order", handler);
  }

  private static void debitTwice(Trial trial) {
    long amount = trial.drawAmount(5, 50);
    long balance = trial.drawBalance(200, 5000);
    long acceptedCount = Trial.countAccepted(raceOrders(trial, balance, amount));
    trial.expectEqual("balance", trial.readLong("balance"), balance - acceptedCount * amount);
  }

  private static void buyLastUnitTwice(Trial trial) {
    List<Document> responses = raceOrders(trial, 1, 1);
    trial.waitForTasks(
        responses.stream().filter(response -> response.hasText("refund", "queued")).count());
    long acceptedCount = Trial.countAccepted(responses);
    trial.expectTrue(acceptedCount <= 1, "two customers bought the last unit");
    trial.expectEqual("stock", trial.readLong("balance"), 1 - acceptedCount);
  }

  private static void payTwice(Trial trial) {
    trial.openGatewayAccount();
    long amount = trial.drawAmount(500, 20_000);
    raceOrders(trial, amount, amount);
    trial.expectEqual("net charge count", trial.readNetChargeCount(), 1);
  }

  private static List<Document> raceOrders(Trial trial, long balance, long amount) {
    trial.call(BACK, "open", trial.buildRequest().with("amount", balance));
    return trial.raceCustomers(2, "order", amount);
  }
}
