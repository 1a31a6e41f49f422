package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/** Double charge behind a RabbitMQ delay queue. With CONTROL, the message has no delay. */
class DelayedCharge {
  DelayedCharge() throws Exception {
    Rabbit.startConsumer(
        "delayedcharge", event -> postCharge(event.getString("order"), event.getLong("amount")));
    Rabbit.openChannel()
        .queueDeclare(
            "delayedcharge.delay",
            true,
            false,
            false,
            Map.of(
                "x-message-ttl",
                2000,
                "x-dead-letter-exchange",
                "",
                "x-dead-letter-routing-key",
                "delayedcharge"));
  }

  Reply payOrder(Request request) throws Exception {
    if (REDIS.exists("delayedcharge:paid:" + request.id())) return createReply(200, "paid");
    sleepFor(300);
    Rabbit.publishMessage(
        CONTROL ? "delayedcharge" : "delayedcharge.delay",
        new JSONObject()
            .put("order", "delayedcharge-" + request.id())
            .put("amount", request.getAmount()));
    REDIS.set("delayedcharge:paid:" + request.id(), "yes");
    return createReply(200, "paid");
  }
}
