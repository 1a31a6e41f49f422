package shop;

import jakarta.persistence.Entity;
import jakarta.persistence.Table;
import java.util.Map;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.context.annotation.Profile;
import org.springframework.data.jpa.repository.JpaRepository;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;
import reactor.core.publisher.Mono;

/**
 * Checkout charges the card, subscribes to the write of chargeId without awaiting it, and rereads
 * the cart. If chargeId is still absent, it creates no order. Fix: await the write.
 */
class F47UnawaitedWrite {
  static final String STOREFRONT = "storefront & f47", ORDERS = "orders & f47";

  @Entity(name = "BasketOrder")
  @Table(name = "basket_orders")
  @Profile(ORDERS)
  static class BasketOrder extends BaseEntity {
    String basketId, chargeId;
    int amount, taxPercent;
  }

  @Profile(ORDERS)
  interface BasketOrders extends JpaRepository<BasketOrder, Long> {}

  record BasketRequest(String id, int amount) {}

  record OrderRequest(String basketId, String chargeId, int amount, int taxPercent) {}

  @RestController
  @Profile(STOREFRONT)
  static class BasketApi extends ReactiveFlow {
    @PostMapping("/baskets")
    Mono<Flow.StatusResponse> createBasket(@RequestBody BasketRequest basket) {
      return redis
          .opsForHash()
          .putAll("basket:" + basket.id(), Map.of("amount", String.valueOf(basket.amount())))
          .thenReturn(new Flow.StatusResponse("created"));
    }

    @PostMapping("/baskets/{basketId}/payment")
    Mono<Flow.StatusResponse> submitPayment(@PathVariable String basketId) {
      return loadBasket(basketId)
          .flatMap(
              basket ->
                  payments
                      .post()
                      .uri("/charges")
                      .bodyValue(
                          new Clients.ChargeRequest(
                              basketId, Integer.parseInt(basket.get("amount"))))
                      .retrieve()
                      .bodyToMono(Clients.GatewayObject.class))
          .flatMap(
              charge -> {
                Mono<Boolean> write = saveCharge(basketId, charge.id());
                Mono<Clients.TaxRate> taxRate =
                    gateway
                        .get()
                        .uri("/v1/tax-rates/standard")
                        .retrieve()
                        .bodyToMono(Clients.TaxRate.class);
                if (fixed) return Mono.zip(write, taxRate, (saved, rate) -> rate);
                write.subscribe();
                return taxRate;
              })
          .flatMap(
              taxRate ->
                  loadBasket(basketId)
                      .flatMap(basket -> createOrderIfPaid(basketId, basket, taxRate)))
          .flatMap(response -> incrementMetric("payment.submitted").thenReturn(response));
    }

    Mono<Map<String, String>> loadBasket(String basketId) {
      return redis
          .<String, String>opsForHash()
          .entries("basket:" + basketId)
          .collectMap(Map.Entry::getKey, Map.Entry::getValue);
    }

    Mono<Boolean> saveCharge(String basketId, String chargeId) {
      return gateway
          .get()
          .uri("/v1/charges/{id}", chargeId)
          .retrieve()
          .bodyToMono(Clients.GatewayObject.class)
          .flatMap(
              charge ->
                  redis
                      .opsForHash()
                      .putAll(
                          "basket:" + basketId,
                          Map.of("chargeId", chargeId, "chargeStatus", charge.status())));
    }

    Mono<Flow.StatusResponse> createOrderIfPaid(
        String basketId, Map<String, String> basket, Clients.TaxRate taxRate) {
      if (!basket.containsKey("chargeId")) return Mono.just(new Flow.StatusResponse("unpaid"));
      var request =
          new OrderRequest(
              basketId,
              basket.get("chargeId"),
              Integer.parseInt(basket.get("amount")),
              taxRate.percent());
      return orders
          .post()
          .uri("/basket-orders")
          .bodyValue(request)
          .retrieve()
          .bodyToMono(Flow.IdResponse.class)
          .thenReturn(new Flow.StatusResponse("ordered"));
    }
  }

  @RestController
  @Profile(ORDERS)
  static class BasketOrderApi extends Flow {
    @Autowired BasketOrders orders;

    @PostMapping("/basket-orders")
    IdResponse createOrder(@RequestBody OrderRequest request) {
      var order = new BasketOrder();
      order.basketId = request.basketId();
      order.chargeId = request.chargeId();
      order.amount = request.amount();
      order.taxPercent = request.taxPercent();
      auditLog.recordAction("order.created", orders.save(order).id);
      return new IdResponse(order.id);
    }
  }
}
