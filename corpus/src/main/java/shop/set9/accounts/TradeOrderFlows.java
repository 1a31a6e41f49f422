package shop.set9.accounts;

import static shop.Operations.chargeCard;
import static shop.Operations.sendAmount;
import static shop.Service.BILLING;
import static shop.Service.INVENTORY;
import static shop.Service.ORDERS;
import static shop.Service.STOREFRONT;
import static shop.set9.Audits.getNetCharge;
import static shop.set9.Calls.forwardTo;
import static shop.set9.Calls.retryUntil;

import jakarta.persistence.Entity;
import jakarta.persistence.LockModeType;
import jakarta.persistence.Version;
import org.hibernate.annotations.DynamicUpdate;
import org.hibernate.annotations.OptimisticLockType;
import org.hibernate.annotations.OptimisticLocking;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.dao.OptimisticLockingFailureException;
import org.springframework.transaction.annotation.Isolation;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.RestController;
import shop.Context;
import shop.Reply;
import shop.set8.BaseEntity;
import shop.set8.BaseRepository;
import shop.set8.LineEntity;
import shop.set8.LineRepository;
import shop.set8.ResourceController;
import shop.set9.Team;

/** Takes the orders of business customers, on Spring Data JPA. */
public final class TradeOrderFlows {
  private TradeOrderFlows() {}

  public static void registerFlows(Team team) {
    team.addFlow(
            "ordersdedupe",
            SubmissionController.class,
            "A purchase order is charged unless its number is stored, and save() then stores the number")
        .inService(INVENTORY)
        .onCommand("validate", c -> Thread.sleep(120))
        .inService(ORDERS)
        .onCommand("importOrder", forwardTo("submit"))
        .verifyWith("submit:5200 | importOrder:5200+50", t -> getNetCharge(t) == 5200);

    team.addFlow(
            "quoteconvert",
            QuoteController.class,
            "Converting a quote reserves stock, and releases it again if the versioned quote was converted first")
        .inService(INVENTORY)
        .onCommand(
            "reserve",
            c -> {
              c.incrementBy("reserved", c.amount);
              c.simulateWork();
            })
        .showKeys("reserved")
        .verifyWith(
            "convert:40 | convert:40",
            t -> t.getLong("reserved") == 40 && t.countOk("convert") == 1);

    team.addFlow(
            "blanketorder",
            BlanketController.class,
            "A call-off copies the form's units and version onto the entity that its transaction loaded")
        .inService(INVENTORY)
        .onCommand("schedule", c -> Thread.sleep(120))
        .verifyWith("callOff:70 | callOff:60+55", t -> t.countOk("callOff") == 1);

    team.addFlow(
            "standingorder",
            StandingController.class,
            "A standing order is read under a shared lock, and the victim of the upgrade's deadlock starts again")
        .inService(BILLING)
        .onCommand(
            "bill",
            c -> {
              c.simulateWork();
              chargeCard(c, c.amount);
            })
        .inService(ORDERS)
        .onCommand("schedule", forwardTo("release"))
        .verifyWith(
            "release:3 | schedule:3", t -> getNetCharge(t) == 2300 && t.sumRecords("line") == 2300);

    team.addFlow(
            "minimumorder",
            MinimumController.class,
            "Branches add lines under the pool's lock, and the line that reaches the minimum submits the pool")
        .inService(BILLING)
        .onCommand("bill", c -> chargeCard(c, c.amount))
        .verifyWith(
            "join:2800 | join:2600 | join:2500",
            t -> t.countOk("join") == 2 && getNetCharge(t) == t.sumRecords("line"));

    team.addFlow(
            "samplebudget",
            SampleController.class,
            "An unversioned sample budget is read and written in a repeatable-read transaction")
        .inService(ORDERS)
        .onCommand(
            "order",
            c ->
                retryUntil(
                    c,
                    () ->
                        c.callService("request") || c.selectLong("budget", "remaining") < c.amount))
        .verifyWith("order:4 | order:3", t -> t.selectLong("budget", "remaining") == 3);

    team.addFlow(
            "territoryclaim",
            TerritoryController.class,
            "A sales representative claims a lead with a lock on all columns, and the second is refused")
        .inService(STOREFRONT)
        .onCommand("enrich", Context::simulateWork)
        .verifyWith("claim:3 | claim:5", t -> t.countOk("claim") == 1);
  }

  @Entity(name = "ordersdedupe_partner")
  static class TradingPartner extends BaseEntity {
    String name = "Trade partner";
  }

  interface TradingPartnerRepository extends BaseRepository<TradingPartner> {}

  @Entity(name = "ordersdedupe_number")
  static class SubmissionNumber extends BaseEntity {
    String submitter;
  }

  interface SubmissionNumberRepository extends BaseRepository<SubmissionNumber> {}

  @RestController
  @RequestMapping("/trade/ordersdedupe")
  static class SubmissionController
      extends ResourceController<TradingPartner, TradingPartnerRepository> {
    @Autowired private SubmissionNumberRepository numbers;

    @PostMapping("/submit/{id}")
    Reply submitOrder(Context c) throws Exception {
      c.require(!numbers.existsById(c.id), "duplicate_order");
      c.callService("validate");
      SubmissionNumber number = new SubmissionNumber();
      number.id = c.id;
      number.submitter = c.user;
      numbers.save(number);
      chargeCard(c, c.amount);
      return Reply.created("orderNumber", c.id);
    }
  }

  @Entity(name = "quoteconvert_quote")
  static class Quote extends BaseEntity {
    @Version Long version;
    String status = "open";
  }

  interface QuoteRepository extends BaseRepository<Quote> {}

  @RestController
  @RequestMapping("/trade/quoteconvert")
  static class QuoteController extends ResourceController<Quote, QuoteRepository> {
    @PostMapping("/convert/{id}")
    Quote convertQuote(Context c) throws Exception {
      Quote quote = getEntity(c.id);
      c.require(quote.status.equals("open"), "not_open");
      sendAmount(c, "reserve", c.amount);
      quote.status = "converted";
      try {
        return repository.save(quote);
      } catch (OptimisticLockingFailureException e) {
        sendAmount(c, "reserve", -c.amount);
        throw e;
      }
    }
  }

  @Entity(name = "blanketorder_agreement")
  static class BlanketOrder extends BaseEntity {
    @Version Long version;
    long openUnits = 100;
  }

  interface BlanketOrderRepository extends BaseRepository<BlanketOrder> {}

  @RestController
  @RequestMapping("/trade/blanketorder")
  static class BlanketController extends ResourceController<BlanketOrder, BlanketOrderRepository> {
    @PostMapping("/callOff/{id}")
    BlanketOrder callOffUnits(Context c) throws Exception {
      BlanketOrder form = getEntity(c.id);
      c.require(form.openUnits >= c.amount, "exceeds_agreement");
      form.openUnits -= c.amount;
      c.callService("schedule");
      return runTransaction(
          () -> {
            BlanketOrder order = getEntity(c.id);
            order.version = form.version;
            order.openUnits = form.openUnits;
            return order;
          });
    }
  }

  @Entity(name = "standingorder_order")
  static class StandingOrder extends BaseEntity {
    long releasedWeek;
  }

  interface StandingOrderRepository extends BaseRepository<StandingOrder> {}

  @Entity(name = "standingorder_line")
  static class StandingLine extends LineEntity {}

  interface StandingLineRepository extends LineRepository<StandingLine> {}

  @RestController
  @RequestMapping("/trade/standingorder")
  static class StandingController
      extends ResourceController<StandingOrder, StandingOrderRepository> {
    @Autowired private StandingLineRepository lines;

    @PostMapping("/release/{id}")
    Reply releaseWeek(Context c) throws Exception {
      retryTransaction(
          () -> {
            StandingOrder order =
                entityManager.find(StandingOrder.class, c.id, LockModeType.PESSIMISTIC_READ);
            c.require(order.releasedWeek < c.amount, "already_released");
            c.simulateWork();
            order.releasedWeek = c.amount;
            return lines.addLine(new StandingLine(), c, 2300);
          });
      sendAmount(c, "bill", 2300);
      return Reply.created("week", c.amount);
    }
  }

  @Entity(name = "minimumorder_pool")
  static class OrderPool extends BaseEntity {
    boolean submitted;
  }

  interface OrderPoolRepository extends BaseRepository<OrderPool> {}

  @Entity(name = "minimumorder_line")
  static class MinimumLine extends LineEntity {}

  interface MinimumLineRepository extends LineRepository<MinimumLine> {}

  @RestController
  @RequestMapping("/trade/minimumorder")
  static class MinimumController extends ResourceController<OrderPool, OrderPoolRepository> {
    @Autowired private MinimumLineRepository lines;

    @PostMapping("/join/{id}")
    Reply joinPool(Context c) throws Exception {
      long total =
          runTransaction(
              () -> {
                OrderPool pool = repository.findLockedById(c.id);
                c.require(!pool.submitted, "pool_submitted");
                lines.addLine(new MinimumLine(), c, c.amount);
                c.simulateWork();
                long sum = lines.sumAmounts(c.id);
                pool.submitted = sum >= 5000;
                return sum;
              });
      if (total >= 5000) {
        sendAmount(c, "bill", total);
      }
      return Reply.accepted("poolTotal", total);
    }
  }

  @Entity(name = "samplebudget_budget")
  static class SampleBudget extends BaseEntity {
    long remaining = 10;
  }

  interface SampleBudgetRepository extends BaseRepository<SampleBudget> {}

  @RestController
  @RequestMapping("/trade/samplebudget")
  static class SampleController extends ResourceController<SampleBudget, SampleBudgetRepository> {
    @PostMapping("/request/{id}")
    @Transactional(isolation = Isolation.REPEATABLE_READ)
    SampleBudget requestSamples(Context c) throws Exception {
      SampleBudget budget = getEntity(c.id);
      c.require(budget.remaining >= c.amount, "budget_spent");
      c.simulateWork();
      budget.remaining -= c.amount;
      return budget;
    }
  }

  @Entity(name = "territoryclaim_lead")
  @DynamicUpdate
  @OptimisticLocking(type = OptimisticLockType.ALL)
  static class SalesLead extends BaseEntity {
    String representative;
    long commissionRate;
  }

  interface SalesLeadRepository extends BaseRepository<SalesLead> {}

  @RestController
  @RequestMapping("/trade/territoryclaim")
  static class TerritoryController extends ResourceController<SalesLead, SalesLeadRepository> {
    @PostMapping("/claim/{id}")
    @Transactional
    SalesLead claimLead(Context c) throws Exception {
      SalesLead lead = getEntity(c.id);
      c.require(lead.representative == null, "already_claimed");
      c.callService("enrich");
      lead.representative = c.user;
      lead.commissionRate = c.amount;
      return lead;
    }
  }
}
