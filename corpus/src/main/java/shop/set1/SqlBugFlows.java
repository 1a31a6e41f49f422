package shop.set1;

import java.sql.Connection;
import java.util.List;
import java.util.UUID;
import shop.Catalog;
import shop.Service;

/** Bugs on SQL rows. Every serial order of the requests satisfies the invariant. */
final class SqlBugFlows {
  private SqlBugFlows() {}

  static void registerFlows(Catalog catalog) {
    addPallets(catalog);
    addReturns(catalog);
    addDispatch(catalog);
    addMembership(catalog);
    addCourier(catalog);
    addTaxInvoice(catalog);
    addMerchants(catalog);
    addContact(catalog);
    addQuotation(catalog);
    addMiles(catalog);
    addWithdrawal(catalog);
    addUpsell(catalog);
    addTaxonomy(catalog);
    addRental(catalog);
    addMetering(catalog);
  }

  private static void addPallets(Catalog catalog) {
    catalog
        .addFlow("pallets", "A READ COMMITTED transaction loses a stock deduction")
        .inService(Service.INVENTORY)
        .seedTable("stock", "quantity bigint default 20")
        .showRows("select quantity from @stock where id = :id")
        .onCommand(
            "deduct",
            c ->
                c.runTransaction(
                    () -> {
                      long quantity = c.selectLong("stock", "quantity");
                      c.require(quantity >= c.amount, "sold out");
                      c.simulateWork();
                      c.update(
                          "update @stock set quantity = ? where id = :id", quantity - c.amount);
                    }))
        .verifyWith("deduct:3|deduct:4", t -> t.selectLong("stock", "quantity") == 13);
  }

  private static void addReturns(Catalog catalog) {
    catalog
        .addFlow(
            "returns", "Support and the customer refund one order under different idempotency keys")
        .seedTable("orders", "status text default 'paid'")
        .showRows("select status from @orders where id = :id")
        .onCommand(
            "cancel",
            c -> {
              c.require("paid".equals(c.selectStatus("orders")), "not refundable");
              c.simulateWork();
              c.require(c.callGateway("refunds", 700, "cancel-" + c.id), "declined");
              c.update("update @orders set status = 'refunded' where id = :id");
            })
        .inService(Service.BILLING)
        .onCommand(
            "refund",
            c -> {
              c.require("paid".equals(c.selectStatus("orders")), "not refundable");
              c.simulateWork();
              c.require(c.callGateway("refunds", 700, "support-" + c.id), "declined");
              c.update("update @orders set status = 'refunded' where id = :id");
            })
        .verifyWith("cancel|refund", t -> t.sumGateway("refunds") == 700);
  }

  private static void addDispatch(Catalog catalog) {
    catalog
        .addFlow("dispatch", "An order is both refunded and shipped")
        .seedTable("orders", "status text default 'paid'")
        .showRows("select status from @orders where id = :id")
        .addChildTable("shipments", "carrier text")
        .onCommand(
            "cancel",
            c -> {
              c.require(c.compareAndSetStatus("orders", "paid", "cancelled"), "too late");
              c.require(c.callGateway("refunds", 800, "cancel-" + c.id), "declined");
            })
        .inService(Service.INVENTORY)
        .onCommand(
            "ship",
            c -> {
              c.require("paid".equals(c.selectStatus("orders")), "not paid");
              c.simulateWork();
              c.update("insert into @shipments (parent_id, carrier) values (:id, 'post')");
              c.update("update @orders set status = 'shipped' where id = :id");
            })
        .verifyWith(
            "ship|cancel+25", t -> t.countRows("shipments") == 0 || t.sumGateway("refunds") == 0);
  }

  private static void addMembership(Catalog catalog) {
    catalog
        .addFlow(
            "membership", "Registration without a unique index creates two accounts for one email")
        .inService(Service.STOREFRONT)
        .addChildTable("accounts", "email text")
        .onPost(
            "register",
            c -> {
              String email = "customer" + c.id + "@example.com";
              c.require(
                  c.queryLong("select id from @accounts where email = ?", email) == 0, "taken");
              c.simulateWork();
              return c.queryLong(
                  "insert into @accounts (parent_id, email) values (:id, ?) returning id", email);
            })
        .showRows("select email from @accounts where parent_id = :id")
        .verifyWith("register|register", t -> t.countRows("accounts") == 1);
  }

  private static void addCourier(Catalog catalog) {
    catalog
        .addFlow("courier", "A count before an insert overbooks a delivery slot")
        .addChildTable("bookings", "customer text")
        .onCommand(
            "book",
            c ->
                c.runTransaction(
                    () -> {
                      c.require(c.countRows("bookings") < 2, "full");
                      c.simulateWork();
                      c.update(
                          "insert into @bookings (parent_id, customer) values (:id, ?)",
                          c.user + c.amount);
                    }))
        .onGet("remaining", c -> 2 - c.countRows("bookings"))
        .verifyWith("book:1;book:2|book:3", t -> t.countRows("bookings") <= 2);
  }

  private static void addTaxInvoice(Catalog catalog) {
    catalog
        .addFlow("taxinvoice", "MAX plus one issues duplicate invoice numbers")
        .inService(Service.BILLING)
        .addChildTable("invoices", "number bigint, cents bigint")
        .onPost(
            "issue",
            c -> {
              long number =
                  c.queryLong("select max(number) from @invoices where parent_id = :id") + 1;
              c.simulateWork();
              c.update(
                  "insert into @invoices (parent_id, number, cents) values (:id, ?, :amount)",
                  number);
              return number;
            })
        .showRows("select number, cents from @invoices where parent_id = :id order by number")
        .verifyWith(
            "issue:50;issue:70|issue:90",
            t ->
                t.queryLong("select count(distinct number) from @invoices where parent_id = :id")
                    == 3);
  }

  private static void addMerchants(Catalog catalog) {
    catalog
        .addFlow("merchants", "Write skew removes a merchant's last administrator")
        .addChildTable("staff", "number int, is_admin boolean default true")
        .onSql("create", "insert into @staff (parent_id, number) values (:id, 1), (:id, 2)")
        .onCommand(
            "demote",
            c ->
                c.runTransaction(
                    Connection.TRANSACTION_REPEATABLE_READ,
                    () -> {
                      c.require(
                          c.queryLong(
                                  "select count(*) from @staff where parent_id = :id and is_admin")
                              > 1,
                          "last administrator");
                      c.simulateWork();
                      c.update(
                          "update @staff set is_admin = false where parent_id = :id and number = :amount");
                    }))
        .showRows("select number, is_admin from @staff where parent_id = :id order by number")
        .verifyWith(
            "demote:1|demote:2",
            t -> t.queryLong("select count(*) from @staff where parent_id = :id and is_admin") > 0);
  }

  private static void addContact(Catalog catalog) {
    catalog
        .addFlow("contact", "Saving a whole row reverts a fraud block")
        .seedTable("customers", "postcode bigint default 1000, status text default 'active'")
        .onCommand(
            "move",
            c -> {
              var row = c.queryRows("select * from @customers where id = :id").get(0);
              c.simulateWork();
              c.update(
                  "update @customers set postcode = :amount, status = ? where id = :id",
                  row.get("status"));
            })
        .showRows("select * from @customers where id = :id")
        .inService(Service.BILLING)
        .onSql("block", "update @customers set status = 'blocked' where id = :id")
        .verifyWith("move:2000|block+25", t -> t.selectStatus("customers").equals("blocked"));
  }

  private static void addQuotation(Catalog catalog) {
    catalog
        .addFlow("quotation", "A stale sum overwrites an order's total")
        .seedTable("orders", "total bigint default 0")
        .addChildTable("lines", "cents bigint")
        .onCommand(
            "add",
            c ->
                c.runTransaction(
                    () -> {
                      c.update("insert into @lines (parent_id, cents) values (:id, :amount)");
                      long total =
                          c.queryLong("select sum(cents) from @lines where parent_id = :id");
                      c.simulateWork();
                      c.update("update @orders set total = ? where id = :id", total);
                    }))
        .showRows("select total from @orders where id = :id")
        .verifyWith("add:40|add:25", t -> t.selectLong("orders", "total") == 65);
  }

  private static void addMiles(Catalog catalog) {
    catalog
        .addFlow("miles", "An ignored optimistic lock failure grants a reward without a debit")
        .seedTable("accounts", "points bigint default 100, version int default 0")
        .addChildTable("rewards", "cost bigint")
        .onCommand(
            "redeem",
            c -> {
              var row = c.queryRows("select * from @accounts where id = :id").get(0);
              long points = (long) row.get("points");
              c.require(points >= c.amount, "insufficient points");
              c.simulateWork();
              c.update(
                  "update @accounts set points = ?, version = version + 1 where id = :id and version = ?",
                  points - c.amount,
                  row.get("version"));
              c.update("insert into @rewards (parent_id, cost) values (:id, :amount)");
            })
        .onGet(
            "statement", c -> List.of(c.selectLong("accounts", "points"), c.countRows("rewards")))
        .verifyWith(
            "redeem:30|redeem:30",
            t -> t.selectLong("accounts", "points") + 30 * t.countRows("rewards") == 100);
  }

  private static void addWithdrawal(Catalog catalog) {
    catalog
        .addFlow("withdrawal", "FOR UPDATE in autocommit mode allows an overdraft")
        .inService(Service.BILLING)
        .seedTable("accounts", "balance bigint default 100")
        .onCommand(
            "withdraw",
            c -> {
              c.require(
                  c.queryLong("select balance from @accounts where id = :id for update")
                      >= c.amount,
                  "insufficient funds");
              c.simulateWork();
              c.update("update @accounts set balance = balance - :amount where id = :id");
              c.require(c.callGateway("payouts", c.amount, c.user), "declined");
            })
        .showRows("select balance from @accounts where id = :id")
        .verifyWith("withdraw:70|withdraw:60", t -> t.sumGateway("payouts") <= 100);
  }

  private static void addUpsell(Catalog catalog) {
    catalog
        .addFlow("upsell", "An item added during payment is never charged")
        .seedTable("orders", "total bigint default 100, status text default 'open'")
        .onCommand(
            "add",
            c ->
                c.require(
                    c.update(
                            "update @orders set total = total + :amount where id = :id and status = 'open'")
                        == 1,
                    "closed"))
        .showRows("select * from @orders where id = :id")
        .inService(Service.BILLING)
        .onCommand(
            "pay",
            c -> {
              c.require("open".equals(c.selectStatus("orders")), "closed");
              c.require(
                  c.callGateway("charges", c.selectLong("orders", "total"), "order-" + c.id),
                  "declined");
              c.simulateWork();
              c.update("update @orders set status = 'paid' where id = :id");
            })
        .verifyWith(
            "pay|add:40+30", t -> t.sumGateway("charges") == t.selectLong("orders", "total"));
  }

  private static void addTaxonomy(Catalog catalog) {
    catalog
        .addFlow("taxonomy", "Deleting an empty category orphans a new product")
        .seedTable("categories", "title text default 'Garden'")
        .addChildTable("products", "sku bigint")
        .onCommand(
            "remove",
            c -> {
              c.require(c.countRows("products") == 0, "not empty");
              c.simulateWork();
              c.update("delete from @categories where id = :id");
            })
        .onCommand(
            "add",
            c -> {
              c.require(c.selectLong("categories", "id") > 0, "unknown category");
              c.simulateWork();
              c.update("insert into @products (parent_id, sku) values (:id, :amount)");
            })
        .showRows(
            "select p.sku, c.title from @products p left join @categories c on c.id = p.parent_id where p.parent_id = :id")
        .verifyWith(
            "remove|add:55",
            t -> t.countRows("products") == 0 || t.selectLong("categories", "id") > 0);
  }

  private static void addRental(Catalog catalog) {
    catalog
        .addFlow("rental", "Overlapping date ranges are booked for one tool")
        .addChildTable("bookings", "first_day bigint, last_day bigint, customer text")
        .onCommand(
            "book",
            c -> {
              c.require(
                  c.queryRows(
                          "select id from @bookings where parent_id = :id and first_day <= ? and last_day >= :amount",
                          c.amount + 3)
                      .isEmpty(),
                  "unavailable");
              c.simulateWork();
              c.update(
                  "insert into @bookings (parent_id, first_day, last_day, customer) values (:id, :amount, ?, :user)",
                  c.amount + 3);
            })
        .showRows(
            "select first_day, last_day from @bookings where parent_id = :id order by first_day")
        .verifyWith("book:10|book:12", t -> t.countRows("bookings") == 1);
  }

  private static void addMetering(Catalog catalog) {
    catalog
        .addFlow("metering", "A blanket UPDATE marks usage as billed that was not charged")
        .addChildTable("usage", "cents bigint, billed boolean default false")
        .onSql("record", "insert into @usage (parent_id, cents) values (:id, :amount)")
        .inService(Service.BILLING)
        .onCommand(
            "bill",
            c -> {
              long due =
                  c.queryLong("select sum(cents) from @usage where parent_id = :id and not billed");
              if (due > 0) {
                c.require(c.callGateway("charges", due, UUID.randomUUID().toString()), "declined");
                c.simulateWork();
                c.update("update @usage set billed = true where parent_id = :id and not billed");
              }
            })
        .showRows("select cents, billed from @usage where parent_id = :id order by id")
        .verifyWith(
            "record:50;bill|record:20+25",
            t ->
                t.sumGateway("charges")
                    == t.queryLong(
                        "select sum(cents) from @usage where parent_id = :id and billed"));
  }
}
