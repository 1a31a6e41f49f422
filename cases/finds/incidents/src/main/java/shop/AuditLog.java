package shop;

import jakarta.persistence.Entity;
import jakarta.persistence.Table;
import java.time.Instant;
import java.util.Date;
import org.bson.Document;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.context.annotation.Profile;
import org.springframework.data.jpa.repository.JpaRepository;
import org.springframework.data.mongodb.core.MongoTemplate;
import org.springframework.data.redis.core.StringRedisTemplate;
import org.springframework.stereotype.Service;

/**
 * Writes that are unrelated to the races: one audit record and one Redis counter increment per
 * action.
 */
@Service
@Profile("!storefront")
class AuditLog {
  @Entity(name = "AuditRecord")
  @Table(name = "audit_log")
  static class AuditRecord extends BaseEntity {
    String action, subject;
  }

  interface AuditRecords extends JpaRepository<AuditRecord, Long> {}

  @Autowired(required = false)
  AuditRecords auditRecords;

  @Autowired(required = false)
  MongoTemplate mongo;

  @Autowired StringRedisTemplate redis;

  void recordAction(String action, Object subject) {
    if (mongo != null) {
      mongo.insert(
          new Document("action", action)
              .append("subject", subject.toString())
              .append("createdAt", Date.from(Instant.now())),
          "audit_log");
    } else {
      var auditRecord = new AuditRecord();
      auditRecord.action = action;
      auditRecord.subject = subject.toString();
      auditRecords.save(auditRecord);
    }
    redis.opsForValue().increment("metrics:" + action);
  }
}
