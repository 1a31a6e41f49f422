package shop.set9.accounts;

import static shop.Operations.chargeCard;
import static shop.Operations.refundCard;
import static shop.Operations.sendAmount;
import static shop.Service.BILLING;
import static shop.Service.INVENTORY;
import static shop.Service.ORDERS;
import static shop.Service.STOREFRONT;
import static shop.set8.Rows.matchesRow;
import static shop.set9.Audits.getNetCharge;
import static shop.set9.Calls.forwardTo;

import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.LockModeType;
import jakarta.persistence.Version;
import java.util.UUID;
import org.hibernate.annotations.DynamicUpdate;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.data.jpa.repository.Lock;
import org.springframework.data.jpa.repository.Modifying;
import org.springframework.data.jpa.repository.NativeQuery;
import org.springframework.data.jpa.repository.Query;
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

/** Keeps the accounts of business customers, on Spring Data JPA. */
public final class TradeAccountFlows {
  private TradeAccountFlows() {}

  public static void registerFlows(Team team) {
    team.addFlow(
            "earlydiscount",
            DiscountController.class,
            "A payment is charged after its versioned transaction has committed, with the discount that it fixed")
        .inService(BILLING)
        .onCommand("collect", c -> chargeCard(c, c.amount))
        .verifyWith(
            "pay | pay | age+25",
            t -> getNetCharge(t) == (matchesRow(t, "invoice", "overdue") ? 5000 : 4900));

    team.addFlow(
            "prepaidfreight",
            FreightController.class,
            "A freight debit loads its account with a locking query, and saves it after the rating call")
        .inService(INVENTORY)
        .onCommand("rate", Context::simulateWork)
        .inService(ORDERS)
        .onCommand("ship", forwardTo("debit"))
        .verifyWith("ship:1250 | ship:700", t -> t.selectLong("account", "balance") == 7050);

    team.addFlow(
            "detachedterms",
            TermsController.class,
            "New payment terms are merged from a detached entity, whose old version makes a conflict fail")
        .inService(BILLING)
        .onCommand("rateCredit", Context::simulateWork)
        .inService(ORDERS)
        .onCommand("order", forwardTo("expose"))
        .verifyWith(
            "extend:15 | order:2400+20",
            t ->
                t.selectLong("terms", "exposure") == 2400
                    && t.selectLong("terms", "net_days") == 30 + 15 * t.countOk("extend"));

    team.addFlow(
            "palletdeposit",
            PalletController.class,
            "Deliveries and returns change a pallet count in SQL, and a contact edit cannot write that column")
        .inService(STOREFRONT)
        .onCommand("verifyContact", Context::simulateWork)
        .inService(INVENTORY)
        .onCommand("collectEmpties", c -> sendAmount(c, "deliver", -c.amount))
        .verifyWith(
            "editContact | deliver:6+20 | collectEmpties:4+20",
            t -> t.selectLong("site", "pallet_count") == 14);

    team.addFlow(
            "consignmentuse",
            ConsignmentController.class,
            "Sales and recalls of consignment stock check the whole row, and each updates only its own column")
        .inService(ORDERS)
        .onCommand("order", forwardTo("sell"))
        .inService(INVENTORY)
        .onCommand("collect", forwardTo("recall"))
        .verifyWith(
            "order:30 | collect:35", t -> matchesRow(t, "stock", "sold + recalled <= delivered"));

    team.addFlow(
            "kegreturns",
            KegController.class,
            "A return of kegs is credited only if a guarded query could take them from those on loan")
        .inService(INVENTORY)
        .onCommand(
            "scan",
            c -> {
              sendAmount(c, "accept", c.amount);
              refundCard(c, 300 * c.amount);
            })
        .verifyWith(
            "scan:5 | scan:5 | scan:3",
            t -> t.sumGateway("refunds") == 2400 && t.selectLong("loan", "on_loan") == 0);

    team.addFlow(
            "taxcertificate",
            CertificateController.class,
            "An order that was taxed while an exemption was being approved is refunded by whichever side marks it")
        .inService(BILLING)
        .onCommand(
            "bill",
            c -> {
              c.simulateWork();
              chargeCard(c, c.amount);
            })
        .verifyWith("order:3000 | approve+30", t -> getNetCharge(t) == 3000);
  }

  @Entity(name = "earlydiscount_invoice")
  static class TradeInvoice extends BaseEntity {
    @Version Long version;
    long due = 5000;
    boolean overdue;
    long paid;
  }

  interface TradeInvoiceRepository extends BaseRepository<TradeInvoice> {}

  @RestController
  @RequestMapping("/trade/earlydiscount")
  static class DiscountController extends ResourceController<TradeInvoice, TradeInvoiceRepository> {
    @PostMapping("/pay/{id}")
    Reply payInvoice(Context c) throws Exception {
      long cents =
          retryTransaction(
              () -> {
                TradeInvoice invoice = getEntity(c.id);
                c.require(invoice.paid == 0, "already_paid");
                c.simulateWork();
                invoice.paid = invoice.overdue ? invoice.due : invoice.due * 98 / 100;
                return invoice.paid;
              });
      sendAmount(c, "collect", cents);
      return Reply.ok("paid", cents);
    }

    @PostMapping("/age/{id}")
    TradeInvoice ageInvoice(Context c) {
      return retryTransaction(
          () -> {
            TradeInvoice invoice = getEntity(c.id);
            invoice.overdue |= invoice.paid == 0;
            return invoice;
          });
    }
  }

  @Entity(name = "prepaidfreight_account")
  static class FreightAccount extends BaseEntity {
    long balance = 9000;
  }

  interface FreightAccountRepository extends BaseRepository<FreightAccount> {
    @Transactional
    @Lock(LockModeType.PESSIMISTIC_WRITE)
    @Query("select a from prepaidfreight_account a where a.id = :id")
    FreightAccount findForUpdate(long id);
  }

  @RestController
  @RequestMapping("/trade/prepaidfreight")
  static class FreightController
      extends ResourceController<FreightAccount, FreightAccountRepository> {
    @PostMapping("/debit/{id}")
    FreightAccount debitFreight(Context c) throws Exception {
      return applyDebit(c);
    }

    @Transactional
    FreightAccount applyDebit(Context c) throws Exception {
      FreightAccount account = repository.findForUpdate(c.id);
      c.callService("rate");
      account.balance -= c.amount;
      return repository.save(account);
    }
  }

  @Entity(name = "detachedterms_terms")
  static class PaymentTerms extends BaseEntity {
    @Version Long version;
    long netDays = 30;
    long exposure;
  }

  interface PaymentTermsRepository extends BaseRepository<PaymentTerms> {}

  @RestController
  @RequestMapping("/trade/detachedterms")
  static class TermsController extends ResourceController<PaymentTerms, PaymentTermsRepository> {
    @PostMapping("/extend/{id}")
    PaymentTerms extendTerms(Context c) throws Exception {
      PaymentTerms terms = getEntity(c.id);
      c.callService("rateCredit");
      terms.netDays += c.amount;
      return repository.save(terms);
    }

    @PostMapping("/expose/{id}")
    PaymentTerms addExposure(Context c) {
      return retryTransaction(
          () -> {
            PaymentTerms terms = getEntity(c.id);
            terms.exposure += c.amount;
            return terms;
          });
    }
  }

  @Entity(name = "palletdeposit_site")
  static class DeliverySite extends BaseEntity {
    @Column(updatable = false)
    long palletCount = 12;

    String contact = "reception";
  }

  interface DeliverySiteRepository extends BaseRepository<DeliverySite> {
    @Transactional
    @Modifying
    @NativeQuery(
        "update palletdeposit_site set pallet_count = pallet_count + :delta where id = :id")
    int addPallets(long id, long delta);
  }

  @RestController
  @RequestMapping("/trade/palletdeposit")
  static class PalletController extends ResourceController<DeliverySite, DeliverySiteRepository> {
    @PostMapping("/deliver/{id}")
    Reply addPallets(Context c) {
      return Reply.ok("updatedCount", repository.addPallets(c.id, c.amount));
    }

    @PostMapping("/editContact/{id}")
    Reply editContact(Context c) throws Exception {
      DeliverySite site = getEntity(c.id);
      c.callService("verifyContact");
      site.contact = c.user;
      return Reply.ok("contact", repository.save(site).contact);
    }
  }

  @Entity(name = "consignmentuse_stock")
  @DynamicUpdate
  static class ConsignedStock extends BaseEntity {
    long delivered = 50;
    long sold;
    long recalled;
  }

  interface ConsignedStockRepository extends BaseRepository<ConsignedStock> {}

  @RestController
  @RequestMapping("/trade/consignmentuse")
  static class ConsignmentController
      extends ResourceController<ConsignedStock, ConsignedStockRepository> {
    @PostMapping("/sell/{id}")
    @Transactional
    ConsignedStock sellUnits(Context c) throws Exception {
      ConsignedStock stock = requireUnits(c);
      stock.sold += c.amount;
      return stock;
    }

    @PostMapping("/recall/{id}")
    @Transactional
    ConsignedStock recallUnits(Context c) throws Exception {
      ConsignedStock stock = requireUnits(c);
      stock.recalled += c.amount;
      return stock;
    }

    private ConsignedStock requireUnits(Context c) throws InterruptedException {
      ConsignedStock stock = getEntity(c.id);
      c.require(stock.delivered - stock.sold - stock.recalled >= c.amount, "too_few_units");
      c.simulateWork();
      return stock;
    }
  }

  @Entity(name = "kegreturns_loan")
  static class KegLoan extends BaseEntity {
    long onLoan = 8;
  }

  interface KegLoanRepository extends BaseRepository<KegLoan> {
    @Modifying
    @Query(
        "update kegreturns_loan k set k.onLoan = k.onLoan - :count where k.id = :id and k.onLoan >= :count")
    int takeKegs(long id, long count);
  }

  @Entity(name = "kegreturns_line")
  static class KegLine extends LineEntity {}

  interface KegLineRepository extends LineRepository<KegLine> {}

  @RestController
  @RequestMapping("/trade/kegreturns")
  static class KegController extends ResourceController<KegLoan, KegLoanRepository> {
    @Autowired private KegLineRepository lines;

    @PostMapping("/accept/{id}")
    @Transactional
    KegLine acceptKegs(Context c) throws Exception {
      c.require(getEntity(c.id).onLoan >= c.amount, 422, "more_than_on_loan");
      c.simulateWork();
      c.require(repository.takeKegs(c.id, c.amount) == 1, 422, "more_than_on_loan");
      return lines.addLine(new KegLine(), c, c.amount);
    }
  }

  @Entity(name = "taxcertificate_customer")
  static class TaxedCustomer extends BaseEntity {
    boolean exempt;
  }

  interface TaxedCustomerRepository extends BaseRepository<TaxedCustomer> {
    @Transactional
    @Modifying
    @Query("update taxcertificate_line l set l.amount = 0 where l.id = :id and l.amount > 0")
    int clearTax(UUID id);
  }

  @Entity(name = "taxcertificate_line")
  static class CertificateLine extends LineEntity {}

  interface CertificateLineRepository extends LineRepository<CertificateLine> {}

  @RestController
  @RequestMapping("/trade/taxcertificate")
  static class CertificateController
      extends ResourceController<TaxedCustomer, TaxedCustomerRepository> {
    @Autowired private CertificateLineRepository lines;

    @PostMapping("/order/{id}")
    Reply placeOrder(Context c) throws Exception {
      long tax = getEntity(c.id).exempt ? 0 : c.amount / 10;
      sendAmount(c, "bill", c.amount + tax);
      lines.addLine(new CertificateLine(), c, tax);
      return refundTax(c);
    }

    @PostMapping("/approve/{id}")
    Reply approveExemption(Context c) throws Exception {
      runTransaction(() -> getEntity(c.id).exempt = true);
      return refundTax(c);
    }

    private Reply refundTax(Context c) throws Exception {
      long refunded = 0;
      if (getEntity(c.id).exempt) {
        for (CertificateLine line : lines.findByParentIdOrderByCreatedAt(c.id)) {
          if (repository.clearTax(line.id) == 1) {
            refundCard(c, line.amount);
            refunded += line.amount;
          }
        }
      }
      return Reply.ok("refundedTax", refunded);
    }
  }
}
