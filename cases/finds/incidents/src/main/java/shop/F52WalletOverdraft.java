package shop;

import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.LockModeType;
import jakarta.persistence.Table;
import java.util.List;
import org.apache.kafka.clients.admin.NewTopic;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Profile;
import org.springframework.data.jpa.repository.JpaRepository;
import org.springframework.data.jpa.repository.Lock;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.core.KafkaAdmin;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.scheduling.annotation.Scheduled;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;

/**
 * An outbox relay publishes one customer's orders together, keyed by order id. Parallel consumers
 * read the same wallet balance and approve more than it covers. Fix: lock the wallet row.
 */
class F52WalletOverdraft {
  static final String ORDERS = "orders & f52",
      PAYMENTS = "payments & f52",
      REQUESTS = "payment-requests",
      RESULTS = "payment-results";

  @Entity(name = "MealOrder")
  @Table(name = "meal_orders")
  @Profile(ORDERS)
  static class MealOrder extends BaseEntity {
    String customerId, status = "PENDING";
    int price;
  }

  @Entity(name = "OutboxMessage")
  @Table(name = "meal_outbox")
  @Profile(ORDERS)
  static class OutboxMessage extends BaseEntity {
    long orderId;
    String customerId;
    int price;
    boolean published;
  }

  @Entity(name = "Wallet")
  @Table(name = "wallets")
  @Profile(PAYMENTS)
  static class Wallet extends BaseEntity {
    @Column(unique = true)
    String customerId;

    int balance;
  }

  @Profile(ORDERS)
  interface MealOrders extends JpaRepository<MealOrder, Long> {}

  @Profile(ORDERS)
  interface Outbox extends JpaRepository<OutboxMessage, Long> {
    List<OutboxMessage> findTop50ByPublishedFalseOrderById();
  }

  @Profile(PAYMENTS)
  interface Wallets extends JpaRepository<Wallet, Long> {
    Wallet findByCustomerId(String customerId);

    @Lock(LockModeType.PESSIMISTIC_WRITE)
    Wallet findLockedByCustomerId(String customerId);
  }

  record CustomerAmount(String customerId, int amount) {}

  record PaymentRequest(long orderId, String customerId, int price) {}

  record PaymentResult(long orderId, boolean approved) {}

  @Configuration
  @Profile("(orders | payments) & f52")
  static class TopicConfiguration {
    @Bean
    KafkaAdmin.NewTopics createPaymentTopics() {
      return new KafkaAdmin.NewTopics(
          new NewTopic(REQUESTS, 3, (short) 1), new NewTopic(RESULTS, 3, (short) 1));
    }
  }

  @RestController
  @Profile(ORDERS)
  static class MealOrderApi extends Flow {
    @Autowired MealOrders orders;
    @Autowired Outbox outbox;
    @Autowired KafkaTemplate<String, Object> kafka;

    @PostMapping("/meal-orders")
    @Transactional
    public IdResponse createOrder(@RequestBody CustomerAmount request) {
      var order = new MealOrder();
      var message = new OutboxMessage();
      order.customerId = message.customerId = request.customerId();
      order.price = message.price = request.amount();
      message.orderId = orders.save(order).id;
      outbox.save(message);
      auditLog.recordAction("order.created", order.id);
      return new IdResponse(order.id);
    }

    @Scheduled(fixedDelay = 500)
    @Transactional
    public void relayOutbox() {
      for (OutboxMessage message : outbox.findTop50ByPublishedFalseOrderById()) {
        kafka.send(
            REQUESTS,
            String.valueOf(message.orderId),
            new PaymentRequest(message.orderId, message.customerId, message.price));
        message.published = true;
      }
    }

    @KafkaListener(topics = RESULTS, groupId = "meal-orders")
    @Transactional
    public void applyResult(PaymentResult result) {
      orders.findById(result.orderId()).orElseThrow().status =
          result.approved() ? "PAID" : "REJECTED";
    }
  }

  @RestController
  @Profile(PAYMENTS)
  static class WalletApi extends Flow {
    @Autowired Wallets wallets;
    @Autowired TransactionTemplate transactions;
    @Autowired KafkaTemplate<String, Object> kafka;

    @PostMapping("/wallets")
    IdResponse createWallet(@RequestBody CustomerAmount request) {
      var wallet = new Wallet();
      wallet.customerId = request.customerId();
      wallet.balance = request.amount();
      return new IdResponse(wallets.save(wallet).id);
    }

    @KafkaListener(topics = REQUESTS, groupId = "wallets", concurrency = "3")
    void processPayment(PaymentRequest request) {
      boolean approved =
          transactions.execute(
              transaction -> {
                Wallet wallet =
                    fixed
                        ? wallets.findLockedByCustomerId(request.customerId())
                        : wallets.findByCustomerId(request.customerId());
                if (wallet.balance < request.price()) return false;
                wallet.balance -= request.price();
                auditLog.recordAction("wallet.debited", request.orderId());
                return true;
              });
      kafka.send(
          RESULTS,
          String.valueOf(request.orderId()),
          new PaymentResult(request.orderId(), approved));
    }
  }
}
