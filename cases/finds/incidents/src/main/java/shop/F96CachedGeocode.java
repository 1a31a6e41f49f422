package shop;

import static org.springframework.data.mongodb.core.query.Criteria.where;
import static org.springframework.data.mongodb.core.query.Query.query;

import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.context.annotation.Profile;
import org.springframework.data.mongodb.core.MongoTemplate;
import org.springframework.data.mongodb.core.mapping.Document;
import org.springframework.data.mongodb.core.query.Update;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;

/**
 * Correct control for flow 46, from no public report. An address caches the id of a third party's
 * geocoding result. Every result for one address is equivalent and stays valid, so either request
 * may store its own.
 */
@RestController
@Profile("accounts & f96")
class F96CachedGeocode extends Flow {
  @Document("addresses")
  record Address(String id, String postcode, String geocodeId) {}

  record GeocodeRequest(String reference, String postcode) {}

  record EstimateRequest(String reference, String geocode) {}

  @Autowired MongoTemplate mongo;

  @PostMapping("/addresses")
  Address createAddress(@RequestBody Address address) {
    return mongo.insert(address);
  }

  @PostMapping("/addresses/{addressId}/delivery-estimates")
  Clients.GatewayObject estimateDelivery(@PathVariable String addressId) {
    Address address = mongo.findById(addressId, Address.class);
    String geocodeId = address.geocodeId() != null ? address.geocodeId() : cacheGeocode(address);
    auditLog.recordAction("delivery.estimated", addressId);
    return clients.gateway.postJson(
        Clients.GatewayObject.class, new EstimateRequest(addressId, geocodeId), "/v1/estimates");
  }

  String cacheGeocode(Address address) {
    String geocodeId =
        clients
            .gateway
            .postJson(
                Clients.GatewayObject.class,
                new GeocodeRequest(address.id(), address.postcode()),
                "/v1/geocodes")
            .id();
    mongo.updateFirst(
        query(where("id").is(address.id())), Update.update("geocodeId", geocodeId), Address.class);
    return geocodeId;
  }
}
