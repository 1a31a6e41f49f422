package shop.set5;

import java.time.Instant;
import shop.Catalog;
import shop.Document;

/** Race bugs in banking and subscriptions. */
final class FinanceBugFlows {
  private FinanceBugFlows() {}

  static void registerFlows(Catalog catalog) {
    addBankWithdrawal(catalog);
    addPayeeCredit(catalog);
    addStaleLockedEntity(catalog);
    addRechargeCallback(catalog);
    addLoanInstallment(catalog);
    addAccountClosure(catalog);
    addDailyTransferLimit(catalog);
    addBulkUpdateVersion(catalog);
    addChargeBeforeFlush(catalog);
    addDoubleSubscription(catalog);
    addRenewalRevertsCancel(catalog);
    addExpenseDecision(catalog);
    addUnversionedChildren(catalog);
  }

  private static void addBankWithdrawal(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "bankwithdrawal", "Two withdrawals pay out more than the account holds"),
            Option.SESSION_TOKENS,
            Option.UUID_KEYS)
        .addRoot(
            "accounts",
            "balance bigint default 5000, kind text default 'CHECKING', branch text default '0042'")
        .addChildren("entries", "amount bigint, balance_after bigint")
        .onTransaction(
            "withdraw",
            s -> {
              Document account = s.findRoot();
              s.require(account.getLong("balance") >= s.amount, "insufficient_funds");
              account.incrementField("balance", -s.amount);
              Document entry =
                  s.persistChild(
                      "entries", "amount", s.amount, "balance_after", account.get("balance"));
              s.runAfterCommit(() -> s.callGateway("payouts", s.amount, entry.getString("id")));
              return account;
            })
        .verifyWith("withdraw:4000 | withdraw:4000", t -> t.sumGateway("payouts") == 4000);
  }

  private static void addPayeeCredit(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "payeecredit", "Transfers from two accounts overwrite the payee's balance"),
            Option.DATABASE_CLOCK)
        .addRoot("banks", "code text default 'NB'")
        .addChildren("accounts", "number bigint, amount bigint")
        .seedRows("accounts", "number, amount", "1, 900", "2, 700", "3, 100")
        .addChildren("transfers", "source bigint, amount bigint")
        .onTransaction(
            "transfer",
            s -> {
              s.findRoot();
              Document source = s.findFirst("accounts", "number = :amount");
              s.require(source.getLong("amount") >= 250, "insufficient_funds");
              source.incrementField("amount", -250);
              s.findFirst("accounts", "number = 3").incrementField("amount", 250);
              return s.persistChild("transfers", "source", s.amount, "amount", 250);
            })
        .verifyWith("transfer:1 | transfer:2", t -> t.sumRecords("accounts") == 1700);
  }

  private static void addStaleLockedEntity(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "stalelockedentity",
                "An entity is locked after it was loaded and is not refreshed"),
            Option.OPERATION_LOG)
        .addRoot("wallets", "balance bigint default 8000")
        .addChildren("entries", "amount bigint")
        .onTransaction(
            "pay",
            s -> {
              Document wallet = s.findRoot();
              s.queryLong("select id from @wallets where id = :id for update");
              s.require(wallet.getLong("balance") >= s.amount, "insufficient_funds");
              s.persistChild("entries", "amount", s.amount);
              return wallet.incrementField("balance", -s.amount);
            })
        .verifyRoot("pay:1200 | pay:700", "balance = 6100");
  }

  private static void addRechargeCallback(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "rechargecallback", "A repeated payment notification credits one recharge twice"),
            Option.RESULT_CODES,
            Option.DATABASE_CLOCK)
        .addRoot("wallets", "balance bigint default 0")
        .addChildren(
            "recharges", "amount bigint, status text default 'PENDING', paid_at timestamptz")
        .seedRows("recharges", "amount", "3000")
        .onTransaction(
            "notify",
            s -> {
              Document recharge = s.findFirst("recharges", "true");
              if (recharge.hasStatus("PENDING")) {
                recharge.set("status", "PAID").set("paid_at", Instant.now().toString());
                s.updateRoot("balance = balance + ?", recharge.get("amount"));
              }
              return Document.of("received", true);
            })
        .verifyRoot("notify | notify", "balance = 3000");
  }

  private static void addLoanInstallment(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "loaninstallment",
                "Two repayments are charged and both settle the first installment"),
            Option.EAGER_CHILDREN)
        .addRoot("loans", "principal bigint default 4000")
        .addChildren(
            "installments", "number bigint, amount bigint default 2000, status text default 'DUE'")
        .seedRows("installments", "number", "1", "2")
        .onTransaction(
            "repay",
            s -> {
              s.findRoot();
              Document installment = s.findFirst("installments", "status = 'DUE'");
              s.require(
                  s.callGateway("charges", installment.getLong("amount"), s.user), "declined");
              return installment.set("status", "PAID");
            })
        .verifyWith(
            "repay | repay",
            t ->
                t.queryLong(
                            "select count(*) from @installments where parent_id = :id and status = 'PAID'")
                        * 2000
                    == t.sumGateway("charges"));
  }

  private static void addAccountClosure(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "accountclosure", "An account is closed as empty while a deposit commits"),
            Option.DYNAMIC_UPDATE,
            Option.SERVER_ERRORS)
        .addRoot("accounts", "balance bigint default 0, status text default 'OPEN'")
        .addChildren("entries", "amount bigint")
        .onTransaction(
            "deposit",
            s -> {
              Document account = s.findRoot();
              s.require(account.hasStatus("OPEN"), "closed");
              s.persistChild("entries", "amount", s.amount);
              return account.incrementField("balance", s.amount);
            })
        .onTransaction(
            "close",
            s -> {
              Document account = s.findRoot();
              s.require(account.getLong("balance") == 0, "not_empty");
              return account.set("status", "CLOSED");
            })
        .verifyRoot("deposit:900 | close", "status = 'OPEN' or balance = 0");
  }

  private static void addDailyTransferLimit(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "dailytransferlimit",
                "A daily limit is summed before the atomic debit and is exceeded"),
            Option.SESSION_TOKENS,
            Option.RESULT_CODES)
        .addRoot("accounts", "balance bigint default 20000, daily_limit bigint default 5000")
        .addChildren("transfers", "amount bigint")
        .onTransaction(
            "transfer",
            s -> {
              Document account = s.findRoot();
              long spent =
                  s.queryLong(
                      "select sum(amount) from @transfers where parent_id = :id"
                          + " and created_at > now() - interval '1 day'");
              s.require(spent + s.amount <= account.getLong("daily_limit"), "limit_exceeded");
              s.require(
                  s.updateRootIf("balance = balance - :amount", "balance >= :amount"),
                  "insufficient_funds");
              return s.persistChild("transfers", "amount", s.amount);
            })
        .verifyWith("transfer:3000 | transfer:4000", t -> t.sumRecords("transfers") <= 5000);
  }

  private static void addBulkUpdateVersion(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "bulkupdateversion",
                "A modifying query skips the version, so a versioned save erases its credit"))
        .addRoot(
            "accounts",
            "balance bigint default 1000, nickname text default 'Savings', version bigint default 0")
        .addChildren("entries", "amount bigint")
        .onTransaction("rename", s -> s.findRoot().set("nickname", "Holiday"))
        .onTransaction(
            "credit",
            s -> {
              s.findRoot();
              s.updateRoot("balance = balance + :amount");
              return s.persistChild("entries", "amount", s.amount);
            })
        .verifyRoot("credit:450 | rename+15", "balance = 1450");
  }

  private static void addChargeBeforeFlush(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "chargebeforeflush",
                "A version conflict at the flush rolls back an invoice payment after its charge"),
            Option.SERVER_ERRORS)
        .addRoot(
            "invoices",
            "total bigint default 2900, status text default 'OPEN', version bigint default 0")
        .addChildren("payments", "amount bigint")
        .onTransaction(
            "pay",
            s -> {
              Document invoice = s.findRoot();
              s.require(invoice.hasStatus("OPEN"), "already_paid");
              Document payment = s.persistChild("payments", "amount", invoice.get("total"));
              s.require(
                  s.callGateway(
                      "charges", invoice.getLong("total"), s.toKey("payment" + payment.get("id"))),
                  "declined");
              return invoice.set("status", "PAID");
            })
        .verifyWith("pay | pay", t -> t.sumGateway("charges") == 2900);
  }

  private static void addDoubleSubscription(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "doublesubscription",
                "A double submission creates and charges two active subscriptions"),
            Option.SESSION_TOKENS,
            Option.UUID_KEYS)
        .addRoot("customers", "plan_price bigint default 1500")
        .addChildren("subscriptions", "amount bigint, status text default 'ACTIVE'")
        .onTransaction(
            "subscribe",
            s -> {
              Document customer = s.findRoot();
              var active = s.findAll("subscriptions", "status = 'ACTIVE'");
              if (!active.isEmpty()) {
                return active.get(0);
              }
              Document subscription =
                  s.persistChild("subscriptions", "amount", customer.get("plan_price"));
              s.callGateway(
                  "charges", customer.getLong("plan_price"), subscription.getString("id"));
              return subscription;
            })
        .verifyWith("subscribe | subscribe", t -> t.sumGateway("charges") == 1500);
  }

  private static void addRenewalRevertsCancel(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "renewalrevertscancel",
                "An invoice webhook writes back automatic renewal after its cancellation"),
            Option.DATABASE_CLOCK)
        .addRoot(
            "subscriptions",
            "plan text default 'PRO', auto_renew boolean default true, period bigint default 4")
        .addChildren("invoices", "period bigint")
        .onTransaction("cancel", s -> s.findRoot().set("auto_renew", false))
        .onTransaction(
            "invoice",
            s -> {
              Document subscription = s.findRoot().incrementField("period", 1);
              s.persistChild("invoices", "period", subscription.get("period"));
              return Document.of("received", true);
            })
        .verifyRoot("cancel | invoice+20", "not auto_renew and period = 5");
  }

  private static void addExpenseDecision(Catalog catalog) {
    new Application(
            catalog.addFlow("expensedecision", "An expense is paid out and also rejected"),
            Option.OPERATION_LOG,
            Option.DYNAMIC_UPDATE)
        .addRoot("expenses", "total bigint default 6400, status text default 'SUBMITTED'")
        .addChildren("decisions", "outcome text")
        .onTransaction(
            "approve",
            s -> {
              Document expense = s.findRoot();
              s.require(expense.hasStatus("SUBMITTED"), "decided");
              s.persistChild("decisions", "outcome", "APPROVED");
              s.runAfterCommit(
                  () -> s.callGateway("payouts", expense.getLong("total"), s.toKey("payout")));
              return expense.set("status", "APPROVED");
            })
        .onTransaction(
            "reject",
            s -> {
              Document expense = s.findRoot();
              s.require(expense.hasStatus("SUBMITTED"), "decided");
              s.persistChild("decisions", "outcome", "REJECTED");
              return expense.set("status", "REJECTED");
            })
        .verifyWith("approve | reject+20", t -> t.countRows("decisions") == 1);
  }

  private static void addUnversionedChildren(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "unversionedchildren",
                "Child inserts do not increment a budget's version, so allocations exceed it"),
            Option.EAGER_CHILDREN,
            Option.UUID_KEYS)
        .addRoot("budgets", "total bigint default 10000, version bigint default 0")
        .addChildren("allocations", "amount bigint")
        .onTransaction(
            "allocate",
            s -> {
              Document budget = s.findRoot();
              long allocated =
                  s.findAll("allocations", "true").stream()
                      .mapToLong(row -> row.getLong("amount"))
                      .sum();
              s.require(allocated + s.amount <= budget.getLong("total"), "over_budget");
              return s.persistChild("allocations", "amount", s.amount);
            })
        .verifyWith("allocate:7000 | allocate:6000", t -> t.sumRecords("allocations") <= 10000);
  }
}
