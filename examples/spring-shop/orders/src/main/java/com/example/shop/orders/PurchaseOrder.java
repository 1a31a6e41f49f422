package com.example.shop.orders;

import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;

@Entity
@SuppressWarnings("UnusedVariable") // JPA reads the fields.
class PurchaseOrder {
  @Id
  @GeneratedValue(strategy = GenerationType.IDENTITY)
  private Long id;

  private String sku;
  private int quantity;
  private long amountCents;

  protected PurchaseOrder() {}

  PurchaseOrder(String sku, int quantity, long amountCents) {
    this.sku = sku;
    this.quantity = quantity;
    this.amountCents = amountCents;
  }

  Long getId() {
    return id;
  }

  long getAmountCents() {
    return amountCents;
  }
}
