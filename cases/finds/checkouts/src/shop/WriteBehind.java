package shop;

import static shop.Shop.*;

import java.util.*;
import org.json.JSONObject;

/**
 * Lost update of a pending amount that a job drains into Kafka. With CONTROL, the job writes the
 * ledger itself.
 */
class WriteBehind {
  WriteBehind() {
    scheduleJob(4000, this::flushAmounts);
    Kafka.startConsumer(
        "writebehind",
        event ->
            REDIS.incrBy(
                "writebehind:ledger:" + event.getString("account"), event.getLong("amount")));
  }

  Reply addAmount(Request request) throws Exception {
    String pending = REDIS.get("writebehind:pending:" + request.id());
    sleepFor(300);
    REDIS.set(
        "writebehind:pending:" + request.id(),
        Long.toString((pending == null ? 0 : Long.parseLong(pending)) + request.getAmount()));
    REDIS.sadd("writebehind:dirty", request.id());
    return createReply(200, "added");
  }

  Reply readTotal(Request request) {
    return createReply(200, REDIS.get("writebehind:ledger:" + request.id()));
  }

  void flushAmounts() throws Exception {
    for (String account : REDIS.smembers("writebehind:dirty")) {
      REDIS.srem("writebehind:dirty", account);
      String pending = REDIS.getDel("writebehind:pending:" + account);
      if (pending == null) continue;
      if (CONTROL) REDIS.incrBy("writebehind:ledger:" + account, Long.parseLong(pending));
      else
        Kafka.sendRecord(
            "writebehind",
            account,
            new JSONObject().put("account", account).put("amount", Long.parseLong(pending)));
    }
  }
}
