package com.woodvale.spring;

import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A row of the access log. */
@Entity
class ServedRequest {
  @Id
  @GeneratedValue(strategy = GenerationType.IDENTITY)
  @Nullable Long id;

  String path;
  Instant servedAt = Instant.now();

  ServedRequest() {
    this("");
  }

  ServedRequest(String path) {
    this.path = path;
  }
}
