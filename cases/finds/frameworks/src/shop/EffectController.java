package shop;

import static shop.Application.sleepMillis;

import java.sql.DriverManager;
import java.time.Instant;
import java.util.*;
import java.util.concurrent.*;
import org.postgresql.PGConnection;
import org.springframework.boot.context.event.ApplicationReadyEvent;
import org.springframework.context.annotation.Profile;
import org.springframework.context.event.EventListener;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.scheduling.TaskScheduler;
import org.springframework.scheduling.annotation.Scheduled;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.*;

/**
 * Idempotent endpoints with a check-then-act race: a repeated request gets the same reply, and
 * concurrent ones repeat the effect.
 */
@RestController
@Profile("effects")
public class EffectController {
  private static final Map<String, String> PAID = Map.of("status", "paid");
  private final JdbcTemplate jdbc;
  private final Gateway gateway;
  private final TaskScheduler scheduler;
  private final List<Long> pendingIds = new ArrayList<>();
  private final Map<UUID, Long> idsByAttempt = new java.util.concurrent.ConcurrentHashMap<>();
  private final Queue<Long> queuedIds = new ConcurrentLinkedQueue<>();

  EffectController(JdbcTemplate jdbc, Gateway gateway, TaskScheduler scheduler) {
    this.jdbc = jdbc;
    this.gateway = gateway;
    this.scheduler = scheduler;
  }

  private boolean markPaid(String table, long id) {
    if (!"open"
        .equals(
            jdbc.queryForObject("select status from " + table + " where id = ?", String.class, id)))
      return false;
    sleepMillis(100);
    jdbc.update("update " + table + " set status = 'paid' where id = ?", id);
    return true;
  }

  @PostMapping("/direct/{id}")
  public Object chargeDirectly(@PathVariable long id) {
    if (markPaid("direct_orders", id)) gateway.createCharge("direct-" + id, 2500);
    return PAID;
  }

  @PostMapping("/notify/{id}")
  @Transactional
  public Object chargeByNotification(@PathVariable long id) {
    if (markPaid("notify_orders", id))
      jdbc.queryForList("select pg_notify('charges', ?)", Long.toString(id));
    return PAID;
  }

  @EventListener(ApplicationReadyEvent.class)
  public void startListener() {
    var thread =
        new Thread(
            () -> {
              try (var connection =
                  DriverManager.getConnection(System.getenv("SPRING_DATASOURCE_URL"))) {
                connection.createStatement().execute("listen charges");
                while (true) {
                  var notifications = connection.unwrap(PGConnection.class).getNotifications();
                  if (notifications != null)
                    for (var notification : notifications)
                      gateway.createCharge("notify-" + notification.getParameter(), 2500);
                  sleepMillis(500);
                }
              } catch (Exception exception) {
                exception.printStackTrace();
              }
            });
    thread.setDaemon(true);
    thread.start();
  }

  @PostMapping("/list/{id}")
  public Object chargeFromList(@PathVariable long id) {
    if (markPaid("list_orders", id))
      synchronized (pendingIds) {
        pendingIds.add(id);
      }
    return PAID;
  }

  @PostMapping("/queue/{id}")
  public Object chargeFromQueue(@PathVariable long id) {
    if (markPaid("queue_orders", id)) queuedIds.add(id);
    return PAID;
  }

  @PostMapping("/map/{id}")
  public Object chargeFromMap(@PathVariable long id) {
    if (markPaid("map_orders", id)) idsByAttempt.put(UUID.randomUUID(), id);
    return PAID;
  }

  @Scheduled(fixedDelay = 1000)
  public void flushMap() {
    for (UUID attempt : idsByAttempt.keySet())
      gateway.createCharge("map-" + idsByAttempt.remove(attempt), 2500);
  }

  @Scheduled(fixedDelay = 1000)
  public void flushList() {
    List<Long> ids;
    synchronized (pendingIds) {
      ids = List.copyOf(pendingIds);
      pendingIds.clear();
    }
    for (long id : ids) gateway.createCharge("list-" + id, 2500);
  }

  @Scheduled(fixedDelay = 1000)
  public void flushQueue() {
    for (Long id; (id = queuedIds.poll()) != null; ) gateway.createCharge("queue-" + id, 2500);
  }

  @PostMapping("/delayed/{id}")
  public Object chargeAfterDelay(@PathVariable long id) {
    if (markPaid("delayed_orders", id))
      scheduler.schedule(
          () -> gateway.createCharge("delayed-" + id, 2500), Instant.now().plusSeconds(2));
    return PAID;
  }

  @PostMapping("/procedure/{id}")
  @Transactional
  public Object creditByProcedure(@PathVariable long id) {
    if (markPaid("procedure_orders", id)) jdbc.update("call credit_wallet(?, ?)", id, 2500L);
    return PAID;
  }

  @PostMapping("/function/{id}")
  @Transactional
  public Object creditByFunction(@PathVariable long id) {
    if (markPaid("function_orders", id)) jdbc.queryForList("select add_credit(?, ?)", id, 2500L);
    return PAID;
  }

  @PostMapping("/trigger/{id}")
  @Transactional
  public Object creditByTrigger(@PathVariable long id) {
    markPaid("trigger_orders", id);
    return PAID;
  }

  @PostMapping("/joined/{id}")
  @Transactional
  public Object creditByJoin(@PathVariable long id) {
    if (markPaid("joined_orders", id))
      jdbc.update(
          "update credits c set amount = c.amount + o.amount from joined_orders o where o.id = ? and c.id = o.customer_id",
          id);
    return PAID;
  }

  @PostMapping("/subquery/{id}")
  @Transactional
  public Object creditBySubquery(@PathVariable long id) {
    if (markPaid("subquery_orders", id))
      jdbc.update(
          "update credits set amount = amount + 2500 where id = (select customer_id from subquery_orders where id = ?)",
          id);
    return PAID;
  }

  @PostMapping("/copied/{id}")
  @Transactional
  public Object creditByInsertSelect(@PathVariable long id) {
    if (markPaid("copied_orders", id))
      jdbc.update(
          "insert into payouts(seller_id, amount) select seller_id, amount from order_lines where order_id = ?",
          id);
    return PAID;
  }

  @PostMapping("/cte/{id}")
  @Transactional
  public Object creditByCte(@PathVariable long id) {
    if (markPaid("cte_orders", id))
      jdbc.queryForList(
          "with changed as (update credits set amount = amount + 2500 where id = ? returning id) select count(*) from changed",
          id + 100);
    return PAID;
  }

  @PostMapping("/plain/{id}")
  @Transactional
  public Object creditPlainly(@PathVariable long id) {
    if (markPaid("plain_orders", id))
      jdbc.update("update credits set amount = amount + 2500 where id = ?", id + 150);
    return PAID;
  }

  @PostMapping("/nullkey/{id}")
  public Object chargeWithNullKey(@PathVariable long id) {
    if (markPaid("nullkey_orders", id)) gateway.createPayment("nullkey-" + id, null);
    return PAID;
  }

  @PostMapping("/absentkey/{id}")
  public Object chargeWithoutKey(@PathVariable long id) {
    if (markPaid("absentkey_orders", id)) gateway.createPaymentWithoutKey("absentkey-" + id);
    return PAID;
  }

  @PostMapping("/emptykey/{id}")
  public Object chargeWithEmptyKey(
      @PathVariable long id,
      @RequestHeader(name = "Idempotency-Key", defaultValue = "") String key) {
    if (markPaid("emptykey_orders", id)) gateway.createCharge("emptykey-" + id, 2500, key);
    return PAID;
  }
}
