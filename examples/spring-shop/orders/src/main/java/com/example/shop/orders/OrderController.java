package com.example.shop.orders;

import org.springframework.beans.factory.annotation.Value;
import org.springframework.http.HttpStatus;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;
import org.springframework.web.server.ResponseStatusException;

@RestController
class OrderController {
  private static final long UNIT_PRICE_CENTS = 2499;

  private final OrderRepository orders;
  private final StatusPublisher publisher;
  private final RestClient inventory;
  private final RestClient payments;

  record NewOrder(String sku, int quantity) {}

  record Reservation(int quantity) {}

  record Payment(long orderId, long amountCents) {}

  OrderController(
      OrderRepository orders,
      StatusPublisher publisher,
      @Value("${shop.inventory-url}") String inventoryUrl,
      @Value("${shop.payments-url}") String paymentsUrl) {
    this.orders = orders;
    this.publisher = publisher;
    inventory = RestClient.create(inventoryUrl);
    payments = RestClient.create(paymentsUrl);
  }

  @PostMapping("/orders")
  ResponseEntity<Long> placeOrder(@RequestBody NewOrder request) {
    Boolean reserved =
        inventory
            .post()
            .uri("/stock/{sku}/reservations", request.sku())
            .body(new Reservation(request.quantity()))
            .retrieve()
            .body(Boolean.class);
    if (!Boolean.TRUE.equals(reserved)) {
      return ResponseEntity.status(HttpStatus.CONFLICT).build();
    }
    PurchaseOrder order =
        new PurchaseOrder(request.sku(), request.quantity(), request.quantity() * UNIT_PRICE_CENTS);
    return ResponseEntity.ok(orders.save(order).getId());
  }

  @PostMapping("/orders/{id}/payment")
  void payOrder(@PathVariable long id) {
    payments
        .post()
        .uri("/payments")
        .body(new Payment(id, getOrder(id).getAmountCents()))
        .retrieve()
        .toBodilessEntity();
  }

  @PostMapping("/orders/{id}/shipment")
  void shipOrder(@PathVariable long id) {
    PurchaseOrder order = getOrder(id);
    publisher.publishStatus(order.getId(), "PACKED");
    publisher.publishStatus(order.getId(), "SHIPPED");
  }

  private PurchaseOrder getOrder(long id) {
    return orders.findById(id).orElseThrow(() -> new ResponseStatusException(HttpStatus.NOT_FOUND));
  }
}
