package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/** Double charge by a consumer whose inbox holds each record's partition and offset. */
class OffsetInbox {
  OffsetInbox() {
    Kafka.startConsumer(
        "offsetinbox",
        event -> {
          if (REDIS.setnx("offsetinbox:inbox:" + event.getString("position"), "yes") == 1)
            postCharge(event.getString("order"), 2500);
        });
  }

  Reply payOrder(Request request) throws Exception {
    if (REDIS.exists("offsetinbox:paid:" + request.id())) return createReply(200, "paid");
    sleepFor(300);
    Kafka.sendRecord(
        "offsetinbox", request.id(), new JSONObject().put("order", "offsetinbox-" + request.id()));
    REDIS.set("offsetinbox:paid:" + request.id(), "yes");
    return createReply(200, "paid");
  }
}
