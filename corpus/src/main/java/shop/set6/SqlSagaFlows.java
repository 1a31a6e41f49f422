package shop.set6;

import static shop.Operations.callGatewayOnce;
import static shop.Operations.chargeCard;
import static shop.Operations.refundCard;
import static shop.Operations.requireStatus;
import static shop.Operations.requireTransition;
import static shop.Operations.sendPayout;
import static shop.Operations.updateRow;
import static shop.set6.RecordQueries.countKind;
import static shop.set6.RedisCommands.addMember;
import static shop.set6.RedisCommands.deductIfAvailable;
import static shop.set6.RedisCommands.getMembers;
import static shop.set6.RedisCommands.removeMember;

import java.util.List;
import java.util.UUID;
import shop.Catalog;
import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Service;

/**
 * Correct sagas, reservations, retries and idempotent receivers on PostgreSQL, alone or with Redis.
 */
final class SqlSagaFlows {
  private SqlSagaFlows() {}

  static void registerFlows(Catalog catalog) {
    addReversedPosting(catalog);
    addTentativeBooking(catalog);
    addDuplicateOrderReview(catalog);
    addExpiringAllocation(catalog);
    addSplitSourcing(catalog);
    addShortPickRefund(catalog);
    addCouponRestore(catalog);
    addProvisionRecheck(catalog);
    addRecalledParcel(catalog);
    addSupersededTax(catalog);
    addContendedCredit(catalog);
    addDistinctUsage(catalog);
    addParkedWebhook(catalog);
    addLateAdjustment(catalog);
    addResumedOrchestrator(catalog);
    addLeaseTakeover(catalog);
    addOutbidDeposit(catalog);
    addWaitlistRepair(catalog);
    addClosureAborted(catalog);
    addVelocityReview(catalog);
    addEscrowRefill(catalog);
  }

  private static void addReversedPosting(Catalog catalog) {
    catalog
        .addFlow(
            "reversedposting",
            "Withdrawals post before checking the balance, so both may be reversed and refused")
        .inService(Service.BILLING)
        .addRecordTable("ledger")
        .onCommand("create", c -> c.insertRecord("ledger", "deposit", 5000))
        .onCommand(
            "withdraw",
            c -> {
              c.insertRecord("ledger", "withdrawal", -c.amount);
              c.simulateWork();
              boolean covered = c.sumRecords("ledger") >= 0;
              if (!covered) {
                c.simulateWork();
                c.insertRecord("ledger", "reversal", c.amount);
              }
              c.require(covered, "try_again");
              sendPayout(c, c.amount);
            })
        .verifyWith(
            "withdraw:3000 | withdraw:4000; withdraw:1000",
            t ->
                t.sumRecords("ledger") >= 0
                    && t.sumRecords("ledger") + t.sumGateway("payouts") == 5000);
  }

  private static void addTentativeBooking(Catalog catalog) {
    catalog
        .addFlow(
            "tentativebooking",
            "Overlapping tentative bookings withdraw themselves and retry after different delays")
        .addRecordTable("bookings")
        .onPost(
            "book",
            c -> {
              for (int attempt = 1; attempt <= 4; attempt++) {
                c.require(countKind(c, "bookings", "confirmed") == 0, "taken");
                UUID bookingId = UUID.fromString(c.insertRecord("bookings", "tentative", 1));
                c.simulateWork();
                boolean exclusive =
                    c.queryLong(
                            "select count(*) from @bookings where parent_id = :id and kind <> 'withdrawn'")
                        == 1;
                c.update(
                    "update @bookings set kind = ? where id = ?",
                    exclusive ? "confirmed" : "withdrawn",
                    bookingId);
                if (exclusive) {
                  chargeCard(c, 4400);
                  return Reply.created("attempts", attempt);
                }
                Thread.sleep(c.amount);
              }
              throw new Context.RejectedException(409, "try_again");
            })
        .verifyWith(
            "book:10 | book:200",
            t ->
                t.sumGateway("charges") <= 4400
                    && t.sumGateway("charges") == 4400 * countKind(t, "bookings", "confirmed"));
  }

  private static void addDuplicateOrderReview(Catalog catalog) {
    catalog
        .addFlow(
            "duplicateorderreview",
            "Duplicate draft orders are allowed, and release charges one and supersedes the others")
        .addRecordTable("drafts")
        .addEntity("carts", "status text default 'open'")
        .onPost(
            "submit",
            c -> {
              c.require(c.countRows("drafts") == 0, "already_submitted");
              c.simulateWork();
              return Reply.accepted("id", c.insertRecord("drafts", "draft", 3600));
            })
        .inService(Service.BILLING)
        .onTransaction(
            "release",
            c -> {
              requireTransition(c, "carts", "open", "released");
              Document first =
                  c.queryDocument(
                      "select * from @drafts where parent_id = :id order by created_at, id limit 1");
              c.require(!first.isEmpty(), "no_draft");
              c.update(
                  "update @drafts set kind = case when id = ? then 'released' else 'superseded' end where parent_id = :id",
                  first.get("id"));
              return callGatewayOnce(c, "charges", first.getLong("amount"));
            })
        .verifyWith(
            "submit | submit; release",
            t -> t.sumGateway("charges") == 3600 && countKind(t, "drafts", "released") == 1);
  }

  private static void addExpiringAllocation(Catalog catalog) {
    catalog
        .addFlow(
            "expiringallocation",
            "A hold placed after a cancellation expires within a second, and the unit sells afterwards")
        .addEntity("baskets", "status text default 'open'")
        .addEntity(
            "units", "status text default 'available', held_until timestamptz default '2020-01-01'")
        .onCommand(
            "hold",
            c -> {
              requireStatus(c, "baskets", "open");
              c.simulateWork();
              c.require(
                  c.update(
                          "update @units set held_until = now() + interval '1 second' where id = :id and status = 'available' and held_until < now()")
                      == 1,
                  "held");
            })
        .onSql(
            "abandon",
            "update @baskets set status = 'abandoned' where id = :id",
            "update @units set held_until = '2020-01-01' where id = :id")
        .inService(Service.INVENTORY)
        .onCommand(
            "sell",
            c -> {
              c.require(
                  c.update(
                          "update @units set status = 'sold' where id = :id and status = 'available' and held_until < now()")
                      == 1,
                  "held");
              chargeCard(c, 2800);
            })
        .verifyWith("hold | abandon+20; sell+1100", t -> t.sumGateway("charges") == 2800);
  }

  private static void addSplitSourcing(Catalog catalog) {
    catalog
        .addFlow(
            "splitsourcing",
            "Two orders alternate between warehouses and both get complete split shipments")
        .inService(Service.INVENTORY)
        .addEntity("stock", "near bigint default 2, far bigint default 2")
        .addRecordTable("allocations")
        .onCommand(
            "allocate",
            c -> {
              for (int index = 0; index < c.amount; index++) {
                boolean near =
                    c.update("update @stock set near = near - 1 where id = :id and near > 0") == 1;
                c.require(
                    near
                        || c.update("update @stock set far = far - 1 where id = :id and far > 0")
                            == 1,
                    "partially_allocated");
                c.insertRecord("allocations", near ? "near" : "far", 1);
                c.simulateWork();
              }
            })
        .inService(Service.BILLING)
        .onCommand(
            "capture",
            c ->
                c.callGateway(
                    "charges",
                    900
                        * c.queryLong(
                            "select count(*) from @allocations where parent_id = :id and actor = :user"),
                    c.toKey(c.user)))
        .verifyWith(
            "allocate:2 | allocate:2; capture | capture",
            t -> t.sumGateway("charges") == 3600 && t.selectLong("stock", "near + far") == 0);
  }

  private static void addShortPickRefund(Catalog catalog) {
    catalog
        .addFlow(
            "shortpickrefund",
            "An order charges for the displayed quantity and refunds the units that it could not allocate")
        .addEntity("stock", "units bigint default 5")
        .addRecordTable("adjustments")
        .onPost(
            "order",
            c -> {
              long ordered = Math.min(c.amount, c.selectLong("stock", "units"));
              c.require(ordered > 0, "sold_out");
              chargeCard(c, ordered * 300);
              c.simulateWork();
              long allocated = 0;
              while (allocated < ordered && c.callService("allocate")) {
                allocated++;
              }
              if (allocated < ordered) {
                refundCard(c, (ordered - allocated) * 300);
                c.insertRecord("adjustments", "short_pick", (ordered - allocated) * 300);
              }
              return Reply.created("units", allocated);
            })
        .inService(Service.INVENTORY)
        .onCommand(
            "allocate",
            c ->
                c.require(
                    c.update("update @stock set units = units - 1 where id = :id and units > 0")
                        == 1,
                    "sold_out"))
        .verifyWith(
            "order:4 | order:4",
            t ->
                t.sumGateway("charges") - t.sumGateway("refunds") == 1500
                    && t.getValues("order", "units").stream().mapToLong(Long::parseLong).sum()
                        == 5);
  }

  private static void addCouponRestore(Catalog catalog) {
    catalog
        .addFlow(
            "couponrestore",
            "A saga restores its Redis coupon after losing the last SQL unit, and the coupon is used later")
        .addEntity("stock", "units bigint default 1")
        .onGet("used", c -> Reply.page(getMembers(c, "used")))
        .addRecordTable("steps")
        .onCommand(
            "order",
            c -> {
              c.require(c.selectLong("stock", "units") > 0, "sold_out");
              c.require(addMember(c, "used", c.user), "coupon_used");
              c.insertRecord("steps", "coupon_claimed", 500);
              c.simulateWork();
              boolean taken =
                  c.update("update @stock set units = units - 1 where id = :id and units > 0") == 1;
              if (!taken) {
                removeMember(c, "used", c.user);
                c.insertRecord("steps", "coupon_restored", 500);
              }
              c.require(taken, "sold_out");
              chargeCard(c, 2500);
            })
        .onCommand(
            "alternative",
            c -> {
              c.require(addMember(c, "used", c.user), "coupon_used");
              chargeCard(c, 1700);
            })
        .verifyWith(
            "order | order; alternative | alternative", t -> t.sumGateway("charges") == 4200);
  }

  private static void addProvisionRecheck(Catalog catalog) {
    catalog
        .addFlow(
            "provisionrecheck",
            "Provisioning rechecks the subscription after its insert and revokes what a cancellation missed")
        .addEntity("subscriptions", "status text default 'active'")
        .addRecordTable("grants")
        .onCommand(
            "cancel",
            c -> {
              updateRow(c, "subscriptions", "status = 'cancelled'");
              c.callService("revoke");
            })
        .onCommand(
            "provision",
            c -> {
              requireStatus(c, "subscriptions", "active");
              c.simulateWork();
              c.insertRecord("grants", "active", 1);
              if (!c.selectRow("subscriptions").hasStatus("active")) {
                c.callService("revoke");
              }
            })
        .inService(Service.STOREFRONT)
        .onSql("revoke", "update @grants set kind = 'revoked' where parent_id = :id")
        .onCommand(
            "download",
            c -> {
              c.require(countKind(c, "grants", "active") > 0, 403, "not_entitled");
              c.incrementBy("downloads", 1);
            })
        .verifyWith("provision | cancel+15; download", t -> t.countOk("download") == 0);
  }

  private static void addRecalledParcel(Catalog catalog) {
    catalog
        .addFlow(
            "recalledparcel",
            "A dispatch that loses to a cancellation recalls its parcel before the carrier collects it")
        .addEntity("orders", "status text default 'paid'")
        .onCommand(
            "cancel",
            c -> {
              requireTransition(c, "orders", "paid", "cancelled");
              refundCard(c, 6200);
            })
        .inService(Service.INVENTORY)
        .addRecordTable("parcels", "unique (parent_id)")
        .onPost(
            "dispatch",
            c -> {
              requireStatus(c, "orders", "paid");
              c.require(c.insertRecord("parcels", "packed", 1) != null, "duplicate");
              c.simulateWork();
              String kind =
                  c.compareAndSetStatus("orders", "paid", "dispatched") ? "ready" : "recalled";
              c.update("update @parcels set kind = ? where parent_id = :id", kind);
              return Reply.ok("parcel", kind);
            })
        .onCommand(
            "collect",
            c -> {
              c.require(
                  c.update(
                          "update @parcels set kind = 'collected' where parent_id = :id and kind = 'ready'")
                      == 1,
                  "nothing_ready");
              sendPayout(c, 480);
            })
        .verifyWith(
            "dispatch | cancel+25; collect", t -> t.countOk("cancel") + t.countOk("collect") == 1);
  }

  private static void addSupersededTax(Catalog catalog) {
    catalog
        .addFlow(
            "supersededtax",
            "Each optimistic attempt stores a tax quote, and payment uses the one that the order references")
        .addEntity("orders", "net bigint default 1000, quote_id uuid, version bigint default 0")
        .addRecordTable("quotes")
        .onCommand(
            "add",
            c -> {
              while (true) {
                Document order = c.selectRow("orders");
                long net = order.getLong("net") + c.amount;
                UUID quoteId = UUID.fromString(c.insertRecord("quotes", "vat", net / 5));
                c.simulateWork();
                if (c.update(
                        "update @orders set net = ?, quote_id = ?, version = version + 1 where id = :id and version = ?",
                        net,
                        quoteId,
                        order.getLong("version"))
                    == 1) {
                  return;
                }
              }
            })
        .inService(Service.BILLING)
        .onCommand(
            "pay",
            c ->
                callGatewayOnce(
                    c,
                    "charges",
                    c.queryLong(
                        "select o.net + q.amount from @orders o join @quotes q on q.id = o.quote_id where o.id = :id")))
        .verifyWith("add:500 | add:1500; pay", t -> t.sumGateway("charges") == 3600);
  }

  private static void addContendedCredit(Catalog catalog) {
    catalog
        .addFlow(
            "contendedcredit",
            "A credit that loses its version check goes to an overflow table, which the payout includes")
        .inService(Service.BILLING)
        .addEntity("accounts", "balance bigint default 0, version bigint default 0")
        .addRecordTable("overflow")
        .onCommand(
            "credit",
            c -> {
              Document account = c.selectRow("accounts");
              c.simulateWork();
              if (c.update(
                      "update @accounts set balance = ?, version = version + 1 where id = :id and version = ?",
                      account.getLong("balance") + c.amount,
                      account.getLong("version"))
                  == 0) {
                c.insertRecord("overflow", "credit", c.amount);
              }
            })
        .onTransaction(
            "payout",
            c -> {
              long total = c.lockRow("accounts").getLong("balance");
              for (Document credit :
                  c.queryDocuments(
                      "delete from @overflow where parent_id = :id returning amount")) {
                total += credit.getLong("amount");
              }
              updateRow(c, "accounts", "balance = 0, version = version + 1");
              return sendPayout(c, total);
            })
        .verifyWith("credit:700 | credit:1100; payout", t -> t.sumGateway("payouts") == 1800);
  }

  private static void addDistinctUsage(Catalog catalog) {
    catalog
        .addFlow(
            "distinctusage",
            "Duplicate usage rows are stored, and the invoice counts each event id once")
        .addRecordTable("events")
        .onCommand(
            "ingest",
            c -> {
              if (countKind(c, "events", "event" + c.amount) == 0) {
                c.simulateWork();
                c.insertRecord("events", "event" + c.amount, 350);
              }
            })
        .inService(Service.BILLING)
        .onGet(
            "usage",
            c ->
                Reply.ok(
                    "total",
                    c.queryLong(
                        "select coalesce(sum(amount), 0) from (select distinct kind, amount from @events where parent_id = :id) e")))
        .onCommand(
            "invoice",
            c -> callGatewayOnce(c, "charges", c.fetchDocument("usage").getLong("total")))
        .verifyWith("ingest:1; ingest:2 | ingest:2; invoice", t -> t.sumGateway("charges") == 700);
  }

  private static void addParkedWebhook(Catalog catalog) {
    catalog
        .addFlow(
            "parkedwebhook",
            "A webhook that precedes its order's commit is stored as unmatched, and a job matches it")
        .addTable("orders", "status text")
        .showRows("select * from @orders where id = :id")
        .onTransaction(
            "order",
            c -> {
              c.update("insert into @orders values (:id, 'unpaid') on conflict do nothing");
              if (c.countRows("inbox") > 0) {
                c.compareAndSetStatus("orders", "unpaid", "paid");
              }
              c.simulateWork();
              return Reply.created("id", c.id);
            })
        .onCommand("ship", c -> requireTransition(c, "orders", "paid", "shipped"))
        .inService(Service.BILLING)
        .addRecordTable("inbox")
        .onCommand(
            "webhook",
            c ->
                c.insertRecord(
                    "inbox",
                    c.compareAndSetStatus("orders", "unpaid", "paid") ? "matched" : "unmatched",
                    c.amount))
        .addBatchJob(
            "select o.id from @orders o join @inbox i on i.parent_id = o.id where i.kind = 'unmatched'",
            c -> {
              c.compareAndSetStatus("orders", "unpaid", "paid");
              c.update("update @inbox set kind = 'matched' where parent_id = :id");
            })
        .verifyWith(
            "order | webhook:3300+25; ship+1000",
            t -> List.of("paid", "shipped").contains(t.selectStatus("orders")));
  }

  private static void addLateAdjustment(Catalog catalog) {
    catalog
        .addFlow(
            "lateadjustment",
            "A fee that misses a statement stays unbilled, and the next statement charges the difference")
        .inService(Service.BILLING)
        .addEntity("accounts", "billed bigint default 0, period bigint default 1")
        .addRecordTable("fees")
        .addRecordTable("statements")
        .onTransaction(
            "close",
            c -> {
              long billed = c.lockRow("accounts").getLong("billed");
              long total = c.sumRecords("fees");
              updateRow(c, "accounts", "billed = ?, period = period + 1", total);
              c.insertRecord("statements", "issued", total - billed);
              if (total > billed) {
                chargeCard(c, total - billed);
              }
              return Reply.ok("charged", total - billed);
            })
        .inService(Service.ORDERS)
        .onCommand(
            "fee",
            c -> {
              long period = c.selectLong("accounts", "period");
              c.simulateWork();
              c.insertRecord("fees", "incurred_in_" + period, c.amount);
            })
        .verifyWith("fee:200; fee:650 | close+20; close", t -> t.sumGateway("charges") == 850);
  }

  private static void addResumedOrchestrator(Catalog catalog) {
    catalog
        .addFlow(
            "resumedorchestrator",
            "Two orchestrators run every idempotent step of one saga and both log them")
        .addEntity("sagas", "status text default 'running', executions bigint default 0")
        .addRecordTable("history")
        .onCommand(
            "resume",
            c -> {
              if (c.selectRow("sagas").hasStatus("running")) {
                c.callService("reserve");
                c.insertRecord("history", "reserved", 2);
                c.simulateWork();
                callGatewayOnce(c, "charges", 5100);
                c.insertRecord("history", "charged", 5100);
                updateRow(c, "sagas", "status = 'done', executions = executions + 1");
              }
            })
        .inService(Service.INVENTORY)
        .addRecordTable("reservations", "unique (parent_id)")
        .onCommand("reserve", c -> c.insertRecord("reservations", "held", 2))
        .onCommand(
            "ship",
            c -> {
              requireStatus(c, "sagas", "done");
              c.require(
                  c.update(
                          "update @reservations set kind = 'shipped' where parent_id = :id and kind = 'held'")
                      == 1,
                  "already_shipped");
            })
        .verifyWith(
            "resume | resume; ship",
            t -> t.sumGateway("charges") == 5100 && t.sumRecords("reservations") == 2);
  }

  private static void addLeaseTakeover(Catalog catalog) {
    catalog
        .addFlow(
            "leasetakeover",
            "A worker that loses its lease discards its export, and both attempts are listed")
        .addEntity("exports", "status text default 'open', epoch bigint default 0, author text")
        .addRecordTable("attempts")
        .onPost(
            "run",
            c -> {
              long epoch =
                  c.queryLong(
                      "update @exports set epoch = epoch + 1 where id = :id and status = 'open' returning epoch");
              c.require(epoch > 0, "finished");
              c.setValue("file" + epoch, "export by " + c.user);
              c.simulateWork();
              boolean published =
                  c.update(
                          "update @exports set status = 'done', author = :user where id = :id and epoch = ?",
                          epoch)
                      == 1;
              if (!published) {
                c.redis.expire(c.toKey("file" + epoch), 3600);
              }
              c.insertRecord("attempts", published ? "published" : "fenced", epoch);
              return Reply.ok("published", published);
            })
        .onGet(
            "download",
            c -> {
              requireStatus(c, "exports", "done");
              return c.getString("file" + c.selectLong("exports", "epoch"));
            })
        .verifyWith("run | run+20", t -> countKind(t, "attempts", "published") == 1);
  }

  private static void addOutbidDeposit(Catalog catalog) {
    catalog
        .addFlow(
            "outbiddeposit",
            "A bid that passes a stale minimum is outbid at once, and every losing deposit is refunded")
        .addEntity("lots", "highest bigint default 0")
        .addRecordTable("bids")
        .onCommand(
            "bid",
            c -> {
              c.require(c.amount > c.selectLong("lots", "highest"), "too_low");
              chargeCard(c, c.amount);
              c.simulateWork();
              c.runTransaction(
                  () -> {
                    long highest = c.lockRow("lots").getLong("highest");
                    updateRow(c, "lots", "highest = ?", Math.max(highest, c.amount));
                    c.insertRecord("bids", c.amount > highest ? "took_lead" : "outbid", c.amount);
                    if (highest > 0) {
                      refundCard(c, Math.min(highest, c.amount));
                    }
                  });
            })
        .inService(Service.BILLING)
        .onCommand("settle", c -> callGatewayOnce(c, "payouts", c.selectLong("lots", "highest")))
        .verifyWith(
            "bid:2600 | bid:2200+20; settle",
            t ->
                t.sumGateway("charges") - t.sumGateway("refunds") == 2600
                    && t.sumGateway("payouts") == 2600);
  }

  private static void addWaitlistRepair(Catalog catalog) {
    catalog
        .addFlow(
            "waitlistrepair",
            "A guest is waitlisted just after a seat is freed, and a job promotes the guest")
        .addEntity("classes", "free bigint default 0, status text default 'booked'")
        .addRecordTable("guests")
        .onCommand(
            "join",
            c -> {
              if (c.selectLong("classes", "free") == 0) {
                c.simulateWork();
                c.insertRecord("guests", "waiting", 1);
              } else {
                c.insertRecord("guests", "waiting", 1);
                promoteGuest(c);
              }
            })
        .onCommand(
            "leave",
            c -> {
              c.update(
                  "update @classes set free = free + 1, status = 'released' where id = :id and status = 'booked'");
              promoteGuest(c);
            })
        .addBatchJob("select id from @classes where free > 0", SqlSagaFlows::promoteGuest)
        .verifyWith(
            "join | leave+20",
            t -> countKind(t, "guests", "seated") == 1 && t.selectLong("classes", "free") == 0);
  }

  private static void addClosureAborted(Catalog catalog) {
    catalog
        .addFlow(
            "closureaborted",
            "A closure marks the account first and reopens it when a deposit is pending, and that deposit may be refused")
        .inService(Service.BILLING)
        .addEntity("accounts", "status text default 'open'")
        .addRecordTable("deposits")
        .onCommand(
            "close",
            c -> {
              requireTransition(c, "accounts", "open", "closing");
              c.simulateWork();
              boolean empty =
                  c.queryLong(
                          "select count(*) from @deposits where parent_id = :id and kind <> 'refused'")
                      == 0;
              c.simulateWork();
              updateRow(c, "accounts", "status = ?", empty ? "closed" : "open");
              c.require(empty, "try_again");
            })
        .onCommand(
            "deposit",
            c -> {
              UUID depositId = UUID.fromString(c.insertRecord("deposits", "pending", c.amount));
              c.simulateWork();
              boolean open = c.selectRow("accounts").hasStatus("open");
              c.update(
                  "update @deposits set kind = ? where id = ?",
                  open ? "accepted" : "refused",
                  depositId);
              c.require(open, "try_again");
              chargeCard(c, c.amount);
            })
        .verifyWith(
            "close | deposit:800+20; deposit:800",
            t ->
                t.sumGateway("charges") == 800 * countKind(t, "deposits", "accepted")
                    && (t.sumGateway("charges") == 0 || t.selectRow("accounts").hasStatus("open")));
  }

  private static void addVelocityReview(Catalog catalog) {
    catalog
        .addFlow(
            "velocityreview",
            "Two orders both count the other and go to review, which approves and charges each once")
        .addRecordTable("orders")
        .onPost(
            "order",
            c -> {
              UUID orderId = UUID.fromString(c.insertRecord("orders", "screening", c.amount));
              c.simulateWork();
              String kind = c.countRows("orders") > 1 ? "review" : "approved";
              c.update("update @orders set kind = ? where id = ?", kind, orderId);
              return Reply.accepted("status", kind);
            })
        .onSql(
            "review",
            "update @orders set kind = 'approved' where parent_id = :id and kind = 'review'")
        .inService(Service.BILLING)
        .onCommand(
            "capture",
            c -> {
              for (Document order :
                  c.queryDocuments(
                      "update @orders set kind = 'captured' where parent_id = :id and kind = 'approved' returning amount")) {
                chargeCard(c, order.getLong("amount"));
              }
            })
        .verifyWith(
            "order:1500 | order:2400; review; capture", t -> t.sumGateway("charges") == 3900);
  }

  private static void addEscrowRefill(Catalog catalog) {
    catalog
        .addFlow(
            "escrowrefill",
            "Two requests each move a stock allotment from SQL to Redis, and the total is conserved")
        .addEntity("depot", "units bigint default 20")
        .showKeys("allotment")
        .onCommand(
            "sell",
            c -> {
              while (!deductIfAvailable(c, "allotment", c.amount)) {
                c.simulateWork();
                c.require(c.callService("lease"), "try_again");
                c.incrementBy("allotment", 5);
              }
              chargeCard(c, c.amount * 450);
            })
        .inService(Service.INVENTORY)
        .onCommand(
            "lease",
            c ->
                c.require(
                    c.update("update @depot set units = units - 5 where id = :id and units >= 5")
                        == 1,
                    "depot_empty"))
        .verifyWith(
            "sell:2 | sell:2; sell:1",
            t ->
                t.selectLong("depot", "units") + t.getLong("allotment") == 15
                    && t.sumGateway("charges") == 2250);
  }

  private static void promoteGuest(Context c) throws Exception {
    c.runTransaction(
        () -> {
          if (c.lockRow("classes").getLong("free") > 0
              && c.update(
                      "update @guests set kind = 'seated' where id = (select id from @guests where parent_id = :id and kind = 'waiting' order by created_at limit 1)")
                  == 1) {
            updateRow(c, "classes", "free = free - 1");
          }
        });
  }
}
