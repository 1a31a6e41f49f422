package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/** Double charge by a Kafka consumer without the agent. */
class ForeignConsumer {
  ForeignConsumer() {
    if (SERVICE.equals(CONTROL ? "shop" : "feed"))
      Kafka.startConsumer(
          "foreignconsumer",
          event -> postCharge(event.getString("order"), event.getLong("amount")));
  }

  Reply payOrder(Request request) throws Exception {
    if (REDIS.exists("foreignconsumer:paid:" + request.id())) return createReply(200, "paid");
    sleepFor(300);
    Kafka.sendRecord(
        "foreignconsumer",
        request.id(),
        new JSONObject()
            .put("order", "foreignconsumer-" + request.id())
            .put("amount", request.getAmount()));
    REDIS.set("foreignconsumer:paid:" + request.id(), "yes");
    return createReply(200, "paid");
  }
}
