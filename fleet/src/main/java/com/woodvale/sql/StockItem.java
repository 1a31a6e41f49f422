package com.woodvale.sql;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Table;

/** A stock row, mapped without optimistic locking. */
@Entity
@Table(name = "shop_stock")
public class StockItem {
  @Id long id;
  long sku;
  long quantity;
  long version;

  public long getQuantity() {
    return quantity;
  }
}
