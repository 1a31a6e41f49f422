package com.woodvale.sql;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Table;
import jakarta.persistence.Version;

/** A stock row, mapped with optimistic locking. */
@Entity
@Table(name = "shop_stock")
public class VersionedStockItem {
  @Id long id;
  long sku;
  long quantity;
  @Version long version;
}
