package com.woodvale.sql;

import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.Table;
import java.time.Instant;

/** An order row. */
@Entity
@Table(name = "shop_orders")
public class CustomerOrder {
  @Id
  @GeneratedValue(strategy = GenerationType.IDENTITY)
  long id;

  @Column(name = "customer_id")
  long customerId;

  long amount;
  String status = "placed";

  @Column(name = "placed_at")
  Instant placedAt = Instant.now();
}
