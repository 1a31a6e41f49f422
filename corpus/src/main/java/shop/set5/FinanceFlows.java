package shop.set5;

import java.time.Instant;
import shop.Catalog;
import shop.Document;
import shop.Service;

/** Correct flows of banking and subscriptions. */
final class FinanceFlows {
  private FinanceFlows() {}

  static void registerFlows(Catalog catalog) {
    addVersionedWithdrawal(catalog);
    addVersionedPayee(catalog);
    addRefreshedWallet(catalog);
    addRechargeNotification(catalog);
    addStaleDepositEcho(catalog);
    addVersionedBulkUpdate(catalog);
    addFlushBeforeCharge(catalog);
    addInvoiceKeyedCharge(catalog);
    addVersionedClosure(catalog);
    addLimitAfterDebit(catalog);
    addLockedInstallments(catalog);
    addUniqueSubscription(catalog);
    addCancelAtPeriodEnd(catalog);
    addSubscriptionSync(catalog);
    addVersionedExpense(catalog);
    addBeneficiaries(catalog);
    addInvoiceLineTotals(catalog);
    addStatementExport(catalog);
    addLockedRemoteAccount(catalog);
    addDefaultPaymentMethod(catalog);
  }

  private static void addVersionedWithdrawal(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "versionedwithdrawal",
                "A payout follows only the withdrawal whose versioned save commits"),
            Option.SESSION_TOKENS,
            Option.UUID_KEYS,
            Option.SERVER_ERRORS)
        .addRoot(
            "accounts",
            "balance bigint default 5000, kind text default 'CHECKING', version bigint default 0")
        .addChildren("entries", "amount bigint, balance_before bigint")
        .onTransaction(
            "withdraw",
            s -> {
              Document account = s.findRoot();
              s.require(account.getLong("balance") >= s.amount, "insufficient_funds");
              Document entry =
                  s.persistChild(
                      "entries", "amount", s.amount, "balance_before", account.get("balance"));
              s.runAfterCommit(() -> s.callGateway("payouts", s.amount, entry.getString("id")));
              return account.incrementField("balance", -s.amount);
            })
        .verifyRoot(
            "withdraw:4000 | withdraw:4000",
            "balance = 1000",
            t -> t.sumGateway("payouts") == 4000);
  }

  private static void addVersionedPayee(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "versionedpayee", "A payee's version conflict repeats the whole transfer"),
            Option.RETRY,
            Option.DATABASE_CLOCK)
        .addRoot("banks", "code text default 'SB'")
        .addChildren("accounts", "number bigint, amount bigint, version bigint default 0")
        .seedRows("accounts", "number, amount", "1, 800", "2, 600", "3, 50")
        .addChildren("transfers", "source bigint, amount bigint")
        .onTransaction(
            "transfer",
            s -> {
              s.findRoot();
              Document payer = s.findFirst("accounts", "number = :amount");
              Document payee = s.findFirst("accounts", "number = 3");
              s.require(payer.getLong("amount") >= 300, "insufficient_funds");
              payee.incrementField("amount", 300);
              s.persistChild("transfers", "source", s.amount, "amount", 300);
              return payer.incrementField("amount", -300);
            })
        .verifyWith(
            "transfer:1 | transfer:2",
            t -> t.sumRecords("accounts") == 1450 && t.countRows("transfers") == 2);
  }

  private static void addRefreshedWallet(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "refreshedwallet",
                "A wallet that was loaded for authorization is reloaded under its lock"),
            Option.OPERATION_LOG)
        .addRoot("wallets", "balance bigint default 8000, status text default 'ACTIVE'")
        .addChildren("entries", "amount bigint")
        .onTransaction(
            "pay",
            s -> {
              s.require(s.findRoot().hasStatus("ACTIVE"), 403, "frozen");
              Document wallet = s.lockRoot();
              s.require(wallet.getLong("balance") >= s.amount, "insufficient_funds");
              wallet.incrementField("balance", -s.amount);
              s.persistChild("entries", "amount", s.amount);
              return wallet;
            })
        .verifyRoot("pay:1200 | pay:700", "balance = 6100");
  }

  private static void addRechargeNotification(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "rechargenotification",
                "Both notifications are acknowledged, and one conditional transition credits the wallet"),
            Option.RESULT_CODES,
            Option.OPERATION_LOG)
        .addRoot("wallets", "balance bigint default 0")
        .addChildren(
            "recharges", "amount bigint, status text default 'PENDING', paid_at timestamptz")
        .seedRows("recharges", "amount", "3000")
        .onTransaction(
            "notify",
            s -> {
              Document recharge = s.findFirst("recharges", "true");
              if (recharge.hasStatus("PENDING")
                  && s.update(
                          "update @recharges set status = 'PAID', paid_at = now()"
                              + " where id = ? and status = 'PENDING'",
                          recharge.get("id"))
                      == 1) {
                s.lockRoot().incrementField("balance", recharge.getLong("amount"));
              }
              return Document.of("received", true);
            })
        .verifyRoot("notify | notify", "balance = 3000");
  }

  private static void addStaleDepositEcho(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "staledepositecho",
                "An atomic deposit echoes the account that was loaded before the modifying query"),
            Option.SESSION_TOKENS)
        .addRoot("accounts", "balance bigint default 1000, nickname text default 'Savings'")
        .addChildren("entries", "amount bigint")
        .onTransaction(
            "deposit",
            s -> {
              Document account = s.findRoot();
              s.updateRoot("balance = balance + :amount");
              return s.persistChild("entries", "amount", s.amount).set("account", account);
            })
        .verifyRoot("deposit:450 | deposit:300", "balance = 1750");
  }

  private static void addVersionedBulkUpdate(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "versionedbulkupdate",
                "A modifying query increments the version, so a whole-row save retries"),
            Option.RETRY)
        .addRoot(
            "accounts",
            "balance bigint default 1000, nickname text default 'Savings', version bigint default 0")
        .onTransaction("rename", s -> s.findRoot().set("nickname", "Holiday"))
        .onTransaction(
            "credit",
            s -> {
              s.updateRoot("balance = balance + :amount, version = version + 1");
              return s.findRoot();
            })
        .verifyRoot("credit:450 | rename+15", "balance = 1450 and nickname = 'Holiday'");
  }

  private static void addFlushBeforeCharge(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "flushbeforecharge",
                "An explicit flush detects the version conflict before the charge"),
            Option.SERVER_ERRORS,
            Option.UUID_KEYS)
        .addRoot(
            "invoices",
            "total bigint default 2900, status text default 'OPEN', version bigint default 0")
        .addChildren("payments", "amount bigint")
        .onTransaction(
            "pay",
            s -> {
              Document invoice = s.findRoot();
              s.require(invoice.hasStatus("OPEN"), "already_paid");
              invoice.set("status", "PAID");
              Document payment = s.persistChild("payments", "amount", invoice.get("total"));
              s.flushEntities();
              s.require(
                  s.callGateway("charges", invoice.getLong("total"), payment.getString("id")),
                  "declined");
              return invoice;
            })
        .verifyWith(
            "pay | pay", t -> t.sumGateway("charges") == 2900 && t.countRows("payments") == 1);
  }

  private static void addInvoiceKeyedCharge(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "invoicekeyedcharge",
                "Both payments charge under the invoice's key, and one versioned save commits"),
            Option.RESULT_CODES)
        .addRoot(
            "invoices",
            "total bigint default 3600, status text default 'OPEN', version bigint default 0")
        .addChildren("payments", "amount bigint")
        .onTransaction(
            "pay",
            s -> {
              Document invoice = s.findRoot();
              if (invoice.hasStatus("OPEN")) {
                s.require(
                    s.callGateway("charges", invoice.getLong("total"), s.toKey("invoice")),
                    "declined");
                s.persistChild("payments", "amount", invoice.get("total"));
              }
              return invoice.set("status", "PAID");
            })
        .verifyWith(
            "pay | pay", t -> t.sumGateway("charges") == 3600 && t.countRows("payments") == 1);
  }

  private static void addVersionedClosure(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "versionedclosure",
                "A version decides between a deposit and a closure that update different columns"),
            Option.DYNAMIC_UPDATE,
            Option.RESULT_CODES)
        .addRoot(
            "accounts",
            "balance bigint default 0, status text default 'OPEN', version bigint default 0")
        .onTransaction(
            "close",
            s -> {
              Document account = s.findRoot();
              s.require(account.getLong("balance") == 0, "balance_remaining");
              return account.set("status", "CLOSED");
            })
        .onTransaction(
            "deposit",
            s -> {
              Document account = s.findRoot();
              s.require(account.hasStatus("OPEN"), "closed");
              return account.incrementField("balance", s.amount);
            })
        .verifyRoot("deposit:900 | close", "(status = 'OPEN') = (balance = 900)");
  }

  private static void addLimitAfterDebit(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "limitafterdebit", "The debit's row lock protects the daily sum that follows it"),
            Option.SESSION_TOKENS,
            Option.RESULT_CODES)
        .addRoot("accounts", "balance bigint default 20000, daily_limit bigint default 5000")
        .addChildren("transfers", "amount bigint")
        .onTransaction(
            "transfer",
            s -> {
              Document account = s.findRoot();
              s.require(
                  s.updateRootIf("balance = balance - :amount", "balance >= :amount"),
                  "insufficient_funds");
              Document transfer = s.persistChild("transfers", "amount", s.amount);
              s.require(
                  s.queryLong(
                          "select sum(amount) from @transfers where parent_id = :id"
                              + " and created_at > now() - interval '1 day'")
                      <= account.getLong("daily_limit"),
                  "limit_exceeded");
              return transfer;
            })
        .verifyWith(
            "transfer:3000 | transfer:4000",
            t ->
                t.countRows("transfers") == 1
                    && t.sumRecords("transfers") + t.selectLong("accounts", "balance") == 20000);
  }

  private static void addLockedInstallments(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "lockedinstallments",
                "A loan's lock makes two repayments settle successive installments"),
            Option.EAGER_CHILDREN,
            Option.UUID_KEYS)
        .addRoot("loans", "outstanding bigint default 4100")
        .addChildren("installments", "amount bigint, status text default 'DUE'")
        .seedRows("installments", "amount", "2000", "2100")
        .onTransaction(
            "repay",
            s -> {
              Document loan = s.lockRoot();
              Document installment = s.findFirst("installments", "status = 'DUE'");
              s.require(
                  s.callGateway(
                      "charges", installment.getLong("amount"), installment.getString("id")),
                  "declined");
              loan.incrementField("outstanding", -installment.getLong("amount"));
              return installment.set("status", "PAID");
            })
        .verifyRoot("repay | repay", "outstanding = 0", t -> t.sumGateway("charges") == 4100);
  }

  private static void addUniqueSubscription(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "uniquesubscription",
                "A partial unique index rejects the second subscription before its charge"),
            Option.SESSION_TOKENS,
            Option.UUID_KEYS)
        .addRoot("customers", "plan_price bigint default 1500")
        .addChildren("subscriptions", "amount bigint, status text default 'ACTIVE'")
        .seedRows("subscriptions", "amount, status", "900, 'ENDED'")
        .addSchema("create unique index on @subscriptions (parent_id) where status = 'ACTIVE'")
        .onTransaction(
            "subscribe",
            s -> {
              long price = s.findRoot().getLong("plan_price");
              s.require(
                  s.countWhere("subscriptions", "status = 'ACTIVE'") == 0,
                  422,
                  "already_subscribed");
              Document subscription = s.persistChild("subscriptions", "amount", price);
              s.require(s.callGateway("charges", price, null), "declined");
              return subscription;
            })
        .verifyWith("subscribe | subscribe", t -> t.sumGateway("charges") == 1500);
  }

  private static void addCancelAtPeriodEnd(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "cancelatperiodend",
                "Repeated cancellations set the same flag and are both logged"),
            Option.SESSION_TOKENS,
            Option.OPERATION_LOG)
        .addRoot(
            "subscriptions",
            "plan text default 'PRO', auto_renew boolean default true, cancelled_at timestamptz, ends_at timestamptz default now() + interval '12 days'")
        .onTransaction(
            "cancel",
            s ->
                s.findRoot().set("auto_renew", false).set("cancelled_at", Instant.now().toString()))
        .verifyRoot(
            "cancel | cancel",
            "not auto_renew and ends_at > now()",
            t -> t.countRows("operations") == 2);
  }

  private static void addSubscriptionSync(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "subscriptionsync",
                "Two webhooks copy the same immutable plan from another service"),
            Option.DATABASE_CLOCK)
        .addRoot(
            "subscriptions",
            "plan text default 'FREE', seats bigint default 1, synced_at timestamptz")
        .inService(Service.INVENTORY)
        .addChildren("plans", "code text, seats bigint")
        .seedRows("plans", "code, seats", "'TEAM', 10")
        .onGet("plan", s -> s.findFirst("plans", "code = 'TEAM'"))
        .inService(Service.BILLING)
        .addChildren("events", "event_id bigint, unique (parent_id, event_id)")
        .onTransaction(
            "webhook",
            s -> {
              Document subscription = s.findRoot();
              Document plan = s.fetchDocument("plan");
              s.persistChild("events", "event_id", s.amount);
              return subscription
                  .set("plan", plan.get("code"))
                  .set("seats", plan.get("seats"))
                  .set("synced_at", Instant.now().toString());
            })
        .verifyRoot("webhook:71 | webhook:72", "plan = 'TEAM' and seats = 10");
  }

  private static void addVersionedExpense(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "versionedexpense", "A version lets one of an approval and a rejection commit"),
            Option.OPERATION_LOG,
            Option.DYNAMIC_UPDATE)
        .addRoot(
            "expenses",
            "total bigint default 6400, status text default 'SUBMITTED', version bigint default 0")
        .addChildren("decisions", "outcome text")
        .onTransaction(
            "decide",
            s -> {
              Document expense = s.findRoot();
              s.require(expense.hasStatus("SUBMITTED"), "decided");
              expense.set("status", s.amount == 1 ? "APPROVED" : "REJECTED");
              s.persistChild("decisions", "outcome", expense.get("status"));
              if (expense.hasStatus("APPROVED")) {
                s.runAfterCommit(() -> s.callGateway("payouts", expense.getLong("total"), null));
              }
              return expense;
            })
        .verifyWith(
            "decide:1 | decide:0",
            t ->
                t.countRows("decisions") == 1
                    && t.sumGateway("payouts")
                        == (t.selectRow("expenses").hasStatus("APPROVED") ? 6400 : 0));
  }

  private static void addBeneficiaries(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "beneficiaries",
                "Two beneficiaries pass separate duplicate checks on one loaded list"),
            Option.SESSION_TOKENS,
            Option.EAGER_CHILDREN,
            Option.UUID_KEYS)
        .addRoot("customers", "segment text default 'RETAIL'")
        .addChildren("payees", "account_number bigint, unique (parent_id, account_number)")
        .onTransaction(
            "add",
            s -> {
              Document customer = s.findRoot();
              s.require(
                  s.findAll("payees", "true").stream()
                      .noneMatch(payee -> payee.getLong("account_number") == s.amount),
                  "duplicate_payee");
              return customer.appendElement(
                  "payees", s.persistChild("payees", "account_number", s.amount));
            })
        .verifyWith("add:55501 | add:55502", t -> t.countRows("payees") == 2);
  }

  private static void addInvoiceLineTotals(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "invoicelinetotals", "A versioned invoice recomputes its totals from its lines"),
            Option.RETRY,
            Option.EAGER_CHILDREN)
        .addRoot(
            "invoices",
            "net bigint default 0, tax bigint default 0, gross bigint default 0, version bigint default 0")
        .addChildren("lines", "amount bigint")
        .onTransaction(
            "add",
            s -> {
              Document invoice = s.findRoot();
              invoice.appendElement("lines", s.persistChild("lines", "amount", s.amount));
              long net = s.sumRecords("lines");
              return invoice.set("net", net).set("tax", net / 5).set("gross", net + net / 5);
            })
        .verifyRoot("add:1000 | add:2500", "net = 3500 and gross = 4200");
  }

  private static void addStatementExport(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "statementexport",
                "An export stores a consistent snapshot of entries while another is posted"),
            Option.DATABASE_CLOCK,
            Option.UUID_KEYS)
        .addRoot("accounts", "kind text default 'CHECKING'")
        .addChildren("entries", "amount bigint")
        .seedRows("entries", "amount", "100", "100")
        .addChildren("exports", "entry_count bigint, amount bigint")
        .onTransaction(
            "post",
            s -> {
              s.findRoot();
              return s.persistChild("entries", "amount", 100);
            })
        .onTransaction(
            "export",
            s -> {
              s.findRoot();
              var entries = s.findAll("entries", "true");
              return s.persistChild(
                  "exports",
                  "entry_count",
                  entries.size(),
                  "amount",
                  entries.stream().mapToLong(entry -> entry.getLong("amount")).sum());
            })
        .verifyWith(
            "post | export | export",
            t ->
                t.queryLong(
                        "select count(*) from @exports where parent_id = :id and amount = 100 * entry_count")
                    == 2);
  }

  private static void addLockedRemoteAccount(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "lockedremoteaccount",
                "Two services share a Redis lock around a GET and a PUT of an account"))
        .addRoot("accounts", "balance bigint default 3000, kind text default 'PREPAID'")
        .addReplaceEndpoint()
        .inService(Service.ORDERS)
        .onPost(
            "fee",
            s -> {
              s.runLocked(100, () -> s.putRoot(s.fetchRoot().incrementField("balance", -s.amount)));
              return s.fetchRoot();
            })
        .inService(Service.STOREFRONT)
        .onPost(
            "credit",
            s -> {
              s.runLocked(100, () -> s.putRoot(s.fetchRoot().incrementField("balance", s.amount)));
              return s.fetchRoot();
            })
        .verifyRoot("fee:200 | credit:900", "balance = 3700");
  }

  private static void addDefaultPaymentMethod(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "defaultpaymentmethod",
                "A customer's default payment method is one column, and the last choice wins"),
            Option.SESSION_TOKENS,
            Option.DYNAMIC_UPDATE)
        .addRoot("customers", "default_method bigint")
        .addChildren("methods", "last_digits bigint")
        .seedRows("methods", "last_digits", "4242", "1881")
        .onTransaction(
            "choose",
            s -> {
              Document customer = s.findRoot();
              return customer.set(
                  "default_method", s.findFirst("methods", "last_digits = :amount").get("id"));
            })
        .verifyRoot(
            "choose:4242 | choose:1881",
            "default_method in (select id from @methods where parent_id = :id)");
  }
}
