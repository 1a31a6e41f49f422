package com.example.shop.inventory;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;

@Entity
class Stock {
  @Id private String sku;
  private int quantity;

  protected Stock() {}

  Stock(String sku, int quantity) {
    this.sku = sku;
    this.quantity = quantity;
  }

  boolean tryRemove(int count) {
    if (quantity < count) {
      return false;
    }
    quantity -= count;
    return true;
  }
}
