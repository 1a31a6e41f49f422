package shop;

import static shop.Application.sleepMillis;

import jakarta.persistence.*;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.*;
import org.springframework.context.ApplicationEventPublisher;
import org.springframework.context.annotation.Profile;
import org.springframework.dao.*;
import org.springframework.http.*;
import org.springframework.retry.annotation.*;
import org.springframework.scheduling.annotation.*;
import org.springframework.stereotype.Component;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.event.TransactionalEventListener;
import org.springframework.web.bind.annotation.*;

/** Each endpoint has a real race, unless its comment says that it is correct. */
@RestController
@Profile("jpa")
public class JpaController {
  @MappedSuperclass
  public static class Row {
    @Id public Long id;
    public String status;
    public long amount;
  }

  @Entity(name = "versioned_orders")
  public static class VersionedOrder extends Row {
    @Version public long version;
  }

  @Entity(name = "retried_orders")
  public static class RetriedOrder extends Row {
    @Version public long version;
  }

  @Entity(name = "event_orders")
  public static class EventOrder extends Row {}

  @Entity(name = "stale_orders")
  public static class StaleOrder extends Row {}

  @Entity(name = "outbox_orders")
  public static class OutboxOrder extends Row {}

  @Entity(name = "unique_orders")
  public static class UniqueOrder extends Row {}

  @Entity(name = "safe_orders")
  public static class SafeOrder extends Row {
    @Version public long version;
  }

  @Entity(name = "stocks")
  public static class Stock extends Row {}

  @Entity(name = "wallets")
  public static class Wallet {
    @Id public Long id;
    public BigDecimal balance;
    public Instant updated;
  }

  @Entity(name = "outbox")
  public static class OutboxEntry {
    @Id @GeneratedValue public UUID id;
    public long orderId;
    public long amount;
  }

  @Entity(name = "payments")
  public static class Payment {
    @Id @GeneratedValue public UUID id;
    public long orderId;
    public String charge;
  }

  @Entity(name = "carts")
  public static class Cart {
    @Id public Long id;

    @ElementCollection
    @CollectionTable(name = "cart_items", joinColumns = @JoinColumn(name = "cart_id"))
    @Column(name = "sku")
    public List<String> items = new ArrayList<>();
  }

  record OrderPaid(String order, long amount) {}

  @Component
  @Profile("jpa")
  public static class ChargeListener {
    private final Gateway gateway;

    ChargeListener(Gateway gateway) {
      this.gateway = gateway;
    }

    @Async
    @TransactionalEventListener
    public void chargeOrder(OrderPaid event) {
      gateway.createCharge(event.order(), event.amount());
    }
  }

  @PersistenceContext EntityManager entities;
  private final Gateway gateway;
  private final ApplicationEventPublisher events;

  JpaController(Gateway gateway, ApplicationEventPublisher events) {
    this.gateway = gateway;
    this.events = events;
  }

  @ExceptionHandler({ConcurrencyFailureException.class, DataIntegrityViolationException.class})
  ResponseEntity<?> handleConflict() {
    return ResponseEntity.status(409).body(Map.of("error", "conflict"));
  }

  private static void requireOpen(Row row) {
    if (!"open".equals(row.status)) throw new OptimisticLockingFailureException("not open");
  }

  @PostMapping("/versioned/{id}")
  @Transactional
  public Map<String, ?> payVersioned(@PathVariable long id) {
    var order = entities.find(VersionedOrder.class, id);
    requireOpen(order);
    gateway.createCharge("versioned-" + id, order.amount);
    order.status = "paid";
    return Map.of("status", "paid");
  }

  @PostMapping("/retried/{id}")
  @Transactional
  @Retryable(retryFor = ConcurrencyFailureException.class, backoff = @Backoff(delay = 50))
  public Map<String, ?> payRetried(@PathVariable long id) {
    var order = entities.find(RetriedOrder.class, id);
    if ("open".equals(order.status)) {
      gateway.createCharge("retried-" + id, order.amount);
      order.status = "paid";
    }
    return Map.of("status", "paid");
  }

  @PostMapping("/event/{id}")
  @Transactional
  public Map<String, ?> payByEvent(@PathVariable long id) {
    var order = entities.find(EventOrder.class, id);
    requireOpen(order);
    sleepMillis(100);
    order.status = "paid";
    events.publishEvent(new OrderPaid("event-" + id, order.amount));
    return Map.of("status", "paid");
  }

  @PostMapping("/stale/{id}")
  @Transactional
  public Map<String, ?> payWithLateLock(@PathVariable long id) {
    var order = entities.find(StaleOrder.class, id);
    sleepMillis(50);
    entities.lock(order, LockModeType.PESSIMISTIC_WRITE);
    requireOpen(order);
    gateway.createCharge("stale-" + id, order.amount);
    order.status = "paid";
    return Map.of("status", "paid");
  }

  @PostMapping("/unique/{id}")
  @Transactional
  public Map<String, ?> payWithUniqueRow(@PathVariable long id) {
    var order = entities.find(UniqueOrder.class, id);
    if (!entities
        .createQuery("select p.id from payments p where p.orderId = :id")
        .setParameter("id", id)
        .setMaxResults(1)
        .getResultList()
        .isEmpty()) throw new DuplicateKeyException("paid");
    var payment = new Payment();
    payment.orderId = id;
    payment.charge = gateway.createCharge("unique-" + id, order.amount);
    entities.persist(payment);
    return Map.of("status", "paid");
  }

  @PostMapping("/outbox/{id}")
  @Transactional
  public Map<String, ?> payByOutbox(@PathVariable long id) {
    var order = entities.find(OutboxOrder.class, id);
    requireOpen(order);
    sleepMillis(100);
    order.status = "paid";
    var entry = new OutboxEntry();
    entry.orderId = id;
    entry.amount = order.amount;
    entities.persist(entry);
    return Map.of("status", "paid");
  }

  @Scheduled(fixedDelay = 3000)
  @Transactional
  public void relayOutbox() {
    for (var entry :
        entities
            .createQuery("from outbox", OutboxEntry.class)
            .setLockMode(LockModeType.PESSIMISTIC_WRITE)
            .setMaxResults(20)
            .getResultList()) {
      gateway.createCharge("outbox-" + entry.orderId, entry.amount, entry.id.toString());
      entities.remove(entry);
    }
  }

  /** Correct: the version refuses the loser before the charge. */
  @PostMapping("/safe/{id}")
  @Transactional
  public Map<String, ?> paySafely(@PathVariable long id) {
    var order = entities.find(SafeOrder.class, id);
    requireOpen(order);
    sleepMillis(100);
    order.status = "paid";
    events.publishEvent(new OrderPaid("safe-" + id, order.amount));
    return Map.of("status", "paid");
  }

  @PostMapping("/stocks/{id}")
  @Transactional
  public synchronized Map<String, ?> reserveStock(
      @PathVariable long id, @RequestBody Map<String, Integer> body) {
    var stock = entities.find(Stock.class, id);
    if (stock.amount < body.get("quantity"))
      throw new OptimisticLockingFailureException("sold out");
    stock.amount -= body.get("quantity");
    entities.flush();
    org.springframework.transaction.support.TransactionSynchronizationManager
        .registerSynchronization(
            new org.springframework.transaction.support.TransactionSynchronization() {
              @Override
              public void beforeCommit(boolean readOnly) {
                sleepMillis(80);
              }
            });
    return Map.of("status", "reserved");
  }

  @PostMapping("/wallets/{id}")
  @Transactional
  public Map<String, ?> depositFunds(
      @PathVariable long id, @RequestBody Map<String, BigDecimal> body) {
    var wallet = entities.find(Wallet.class, id);
    sleepMillis(100);
    wallet.balance = wallet.balance.add(body.get("amount"));
    wallet.updated = Instant.now();
    return Map.of("balance", wallet.balance);
  }

  @PostMapping("/carts/{id}")
  @Transactional
  public Map<String, ?> addItem(@PathVariable long id, @RequestBody Map<String, String> body) {
    var cart = entities.find(Cart.class, id);
    var unused = cart.items.size();
    sleepMillis(Long.parseLong(body.get("sku").substring(4)));
    cart.items.add(body.get("sku"));
    return Map.of("status", "added");
  }
}
