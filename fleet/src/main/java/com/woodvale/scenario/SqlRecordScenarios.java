package com.woodvale.scenario;

import static com.woodvale.platform.Role.BACK;
import static com.woodvale.platform.Role.FRONT;
import static com.woodvale.scenario.Scenario.serve;
import static com.woodvale.scenario.Scenario.serveReader;

import com.woodvale.platform.Component;
import com.woodvale.shop.Billing;
import com.woodvale.shop.Leases;
import com.woodvale.shop.Loyalty;
import com.woodvale.shop.Outbox;
import com.woodvale.shop.Pages;
import com.woodvale.shop.SqlOrders;
import com.woodvale.shop.SqlOutbox;
import com.woodvale.shop.SqlPayments;
import com.woodvale.shop.SqlTickets;
import com.woodvale.util.Document;
import java.util.List;
import java.util.stream.Stream;

/** Outbox, payment, refund and ticket rows, each of which must take effect once. */
final class SqlRecordScenarios {
  private static final String ID_COLUMNS = "event_id BIGINT NOT NULL, customer_id BIGINT NOT NULL";

  private SqlRecordScenarios() {}

  static List<Variant> defineVariants() {
    return Stream.of(defineOutboxes(), definePayments(), defineTickets())
        .flatMap(List::stream)
        .toList();
  }

  private static List<Variant> defineOutboxes() {
    var table =
        new Component.Table(
            "outbox",
            "entity_id BIGINT NOT NULL UNIQUE, amount BIGINT NOT NULL, status VARCHAR(16) NOT NULL, attempts INT NOT NULL");
    var create = serve(BACK, "create", SqlOutbox::createEntry);
    var dashboard =
        serveReader(
            BACK,
            "dashboard",
            Pages.showRows("SELECT amount, attempts FROM shop_outbox WHERE entity_id = ?"));
    var deduplicate = serve(BACK, "credit", Loyalty::claimThenCreditBonus);
    var relay =
        new Scenario(
                83,
                "outbox-row",
                trial -> WorkflowScenarios.relayTwice(trial, 0),
                table,
                create,
                serve(FRONT, "relay", SqlOutbox.relayAtLeastOnce(Outbox::sendToLoyaltyService)))
            .withReader("reward", Billing.payReward("points"));
    var payout =
        new Scenario(
            83, "payout-row", WorkflowScenarios::createAndSettleTwice, table, create, dashboard);
    return List.of(
        relay.defineBug(
            "plain-receiver", "deduplicated", serve(BACK, "credit", Loyalty::earnPoints)),
        relay.defineTwin("deduplicated", deduplicate),
        relay.defineTwin("dashboard", deduplicate, dashboard),
        payout.defineBug(
            "unclaimed",
            "claim",
            serve(FRONT, "settle", SqlOutbox.relayAtLeastOnce(Leases::paySeller))),
        payout.defineTwin(
            "claim", serve(FRONT, "settle", SqlOutbox.relayAfterClaim(Leases::paySeller))),
        payout.defineTwin(
            "skip-locked",
            serve(FRONT, "settle", SqlOutbox.relaySkippingLocked(Leases::paySeller))),
        payout.defineTwin(
            "idempotency-key",
            serve(FRONT, "settle", SqlOutbox.relayAtLeastOnce(Outbox::sendToGateway))));
  }

  private static List<Variant> definePayments() {
    var payment = defineRecord("payment-row", "payments", true);
    var refund = defineRecord("refund-row", "refunds", true);
    var receipt = defineRecord("receipt-row", "payments", false);
    var fullRefund = defineRecord("full-refund-row", "refunds", false);
    var pay = serve(FRONT, "record", SqlPayments::payWithDirtyCheck);
    var refundAfterCheck = serve(FRONT, "record", SqlPayments::refundAfterCheck);
    var idempotency =
        new Scenario(
            84,
            "idempotency-row",
            WorkflowScenarios::repeatCharge,
            new Component.Table(
                "payments", "order_id BIGINT NOT NULL UNIQUE, amount BIGINT NOT NULL"));
    return List.of(
        payment.defineBug("skipped-update", "transition", pay, serveStatement("payments")),
        payment.defineRace("unread", Expectation.INCONCLUSIVE, pay),
        payment.defineTwin(
            "transition",
            serve(FRONT, "record", SqlPayments.insertAfterTransition("payments")),
            serveStatement("payments")),
        refund.defineBug("check-first", "transition", refundAfterCheck, serveStatement("refunds")),
        refund.defineRace("unread", Expectation.INCONCLUSIVE, refundAfterCheck),
        refund.defineTwin(
            "transition",
            serve(FRONT, "record", SqlPayments.insertAfterTransition("refunds")),
            serveStatement("refunds")),
        receipt.defineBug("skipped-update", "transition", pay, serveStatement("payments")),
        receipt.defineTwin(
            "transition",
            serve(FRONT, "record", SqlPayments.insertAfterTransition("payments")),
            serveStatement("payments")),
        fullRefund.defineBug(
            "check-first",
            "transition",
            serve(FRONT, "record", SqlPayments.useOrderAmount(SqlPayments::refundAfterCheck)),
            serveStatement("refunds")),
        fullRefund.defineTwin(
            "transition",
            serve(
                FRONT,
                "record",
                SqlPayments.useOrderAmount(SqlPayments.insertAfterTransition("refunds"))),
            serveStatement("refunds")),
        idempotency.defineBug(
            "insert-last", "insert-first", serve(FRONT, "pay", SqlPayments::chargeThenRecordKey)),
        idempotency.defineTwin(
            "insert-first", serve(FRONT, "pay", SqlPayments::recordKeyThenCharge)));
  }

  private static List<Variant> defineTickets() {

    var ticket = defineEvent("last-ticket", 2);
    var onlyTicket = defineEvent("only-ticket", 1);
    var seat =
        new Scenario(85, "seat-number", AllocationScenarios::allocateThreeTimes)
            .withReader(
                "page",
                Pages.showRows(
                    "SELECT customer_id, seat FROM shop_seats WHERE event_id = ? ORDER BY customer_id"));
    var seats = new Component.Table("seats", ID_COLUMNS + ", seat INT NOT NULL");
    return List.of(
        ticket.defineBug(
            "rewrite", "guarded-increment", serve(FRONT, "buy", SqlTickets::sellByRewrite)),
        ticket.defineTwin(
            "guarded-increment", serve(FRONT, "buy", SqlTickets::sellByGuardedIncrement)),
        onlyTicket.defineBug(
            "rewrite", "guarded-increment", serve(FRONT, "buy", SqlTickets::sellByRewrite)),
        onlyTicket.defineTwin(
            "guarded-increment", serve(FRONT, "buy", SqlTickets::sellByGuardedIncrement)),
        seat.defineBug(
                "max-plus-one",
                "redis-lock",
                seats,
                serve(FRONT, "allocate", SqlTickets::assignNextNumber))
            .withExpectation(Expectation.CONFIRMED),
        seat.defineTwin(
            "redis-lock", seats, serve(FRONT, "allocate", SqlTickets::assignNextNumberUnderLock)),
        seat.defineTwin(
            "unique-retry",
            new Component.Table("seats", seats.columns() + ", UNIQUE (event_id, seat)"),
            serve(FRONT, "allocate", SqlTickets::assignNextNumberWithRetries)));
  }

  private static Scenario defineEvent(String name, int capacity) {
    return new Scenario(
            85,
            name,
            trial -> buyLastTicket(trial, capacity),
            serve(BACK, "create", SqlTickets::createEvent),
            new Component.Table(
                "events",
                "event_id BIGINT NOT NULL UNIQUE, quantity INT NOT NULL, sold INT NOT NULL"),
            new Component.Table("tickets", ID_COLUMNS))
        .withReader(
            "page",
            Pages.showRows(
                "SELECT customer_id FROM shop_tickets WHERE event_id = ? ORDER BY customer_id"));
  }

  private static Scenario defineRecord(String name, String table, boolean sendsAmount) {
    return new Scenario(
        84,
        name,
        trial -> recordTwice(trial, table, sendsAmount),
        serve(BACK, "insert", SqlOrders::insertOrder),
        new Component.Table(table, "order_id BIGINT NOT NULL, amount BIGINT NOT NULL"));
  }

  private static Component serveStatement(String table) {
    return serveReader(
        BACK, "page", Pages.showRows("SELECT amount FROM shop_" + table + " WHERE order_id = ?"));
  }

  private static void recordTwice(Trial trial, String table, boolean sendsAmount) {
    long amount = trial.drawAmount(500, 20_000);
    trial.call(BACK, "insert", trial.buildRequest().with("amount", amount));
    trial.raceRequests(
        FRONT,
        "record",
        Stream.of(trial.buildSlowRequest(), trial.buildRequest())
            .map(request -> sendsAmount ? request.with("amount", amount) : request)
            .toArray(Document[]::new));
    trial.expectEqual(
        "row count of " + table,
        trial
            .shop()
            .repository()
            .queryLong("SELECT count(*) FROM shop_" + table + " WHERE order_id = ?", trial.id()),
        1);
  }

  private static void buyLastTicket(Trial trial, int capacity) {
    trial.call(BACK, "create", trial.buildRequest().with("quantity", capacity));
    for (int index = 1; index < capacity; index++) {
      trial.call(FRONT, "buy", trial.buildRequest().with("customer", trial.id() + 2 + index));
    }
    trial.raceCustomers(2, "buy", 1);
    trial.expectEqual(
        "ticket count",
        trial
            .shop()
            .repository()
            .queryLong("SELECT count(*) FROM shop_tickets WHERE event_id = ?", trial.id()),
        capacity);
  }
}
