package shop;

import org.springframework.context.annotation.Profile;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;

/** The endpoint through which the other services charge cards. */
@RestController
@Profile("payments")
class Charges extends Flow {
  @PostMapping("/charges")
  Clients.GatewayObject createCharge(@RequestBody Clients.ChargeRequest request) {
    var charge = clients.gateway.postJson(Clients.GatewayObject.class, request, "/v1/charges");
    auditLog.recordAction("charge.created", request.reference());
    return charge;
  }
}
