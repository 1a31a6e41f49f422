package shop;

import jakarta.persistence.Column;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.MappedSuperclass;
import jakarta.persistence.PrePersist;
import jakarta.persistence.PreUpdate;
import java.time.Instant;

@MappedSuperclass
abstract class BaseEntity {
  @Id
  @GeneratedValue(strategy = GenerationType.IDENTITY)
  Long id;

  @Column(updatable = false)
  Instant createdAt;

  Instant updatedAt;

  @PrePersist
  void setCreationTime() {
    createdAt = updatedAt = Instant.now();
  }

  @PreUpdate
  void setUpdateTime() {
    updatedAt = Instant.now();
  }
}
