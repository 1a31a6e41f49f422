package shop;

import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.http.HttpStatus;
import org.springframework.web.server.ResponseStatusException;

/** Base class of the blocking flows. FIXED=true selects each flow's fixed twin. */
abstract class Flow {
  record IdResponse(long id) {}

  record StatusResponse(String status) {}

  @Value("${FIXED}")
  boolean fixed;

  @Autowired Clients clients;
  @Autowired AuditLog auditLog;

  static ResponseStatusException createConflict(String reason) {
    return new ResponseStatusException(HttpStatus.CONFLICT, reason);
  }
}
