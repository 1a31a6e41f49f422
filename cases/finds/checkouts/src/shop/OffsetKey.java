package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/** Double charge by a consumer whose idempotency key is the record's partition and offset. */
class OffsetKey {
  OffsetKey() {
    Kafka.startConsumer(
        "offsetkey",
        event ->
            postCharge(
                event.getString("order"),
                2500,
                "Idempotency-Key",
                "offsetkey-" + event.getString("position")));
  }

  Reply payOrder(Request request) throws Exception {
    if (REDIS.exists("offsetkey:paid:" + request.id())) return createReply(200, "paid");
    sleepFor(300);
    Kafka.sendRecord(
        "offsetkey", request.id(), new JSONObject().put("order", "offsetkey-" + request.id()));
    REDIS.set("offsetkey:paid:" + request.id(), "yes");
    return createReply(200, "paid");
  }
}
