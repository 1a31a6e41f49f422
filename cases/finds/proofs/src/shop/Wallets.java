package shop;

import java.util.UUID;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.SetParams;

/** A deposit that loses updates, and several fixes of it. */
final class Wallets extends Flow {
  @Override
  Response handleRequest(Jedis redis, String id, String action, String body) throws Exception {
    String key = "wallet:" + id;
    switch (action) {
      case "create" -> redis.set(key, "1000");
      case "deposit" -> handleDeposit(redis, id, body);
      default -> {
        return createResponse("balance", redis.get(key));
      }
    }
    return OK;
  }

  private void handleDeposit(Jedis redis, String id, String body) throws Exception {
    long amount = getNumber(body, "amount");
    if (Build.hasFeature("increment")) {
      redis.incrBy("wallet:" + id, amount);
    } else if (Build.hasFeature("increment-unless-voucher") && !isVoucher(body)) {
      redis.incrBy("wallet:" + id, amount);
    } else if (Build.hasFeature("ledger")) {
      postJson(System.getenv("LEDGER_URL") + "/wallets/" + id + "/deposit", body);
    } else if (Build.hasFeature("user-lock")) {
      String lock = "lock:" + getText(body, "user");
      while (redis.set(lock, UUID.randomUUID().toString(), new SetParams().nx().ex(30)) == null) {
        Thread.sleep(20);
      }
      addAmount(redis, id, amount);
      redis.del(lock);
    } else {
      addAmount(redis, id, amount);
    }
  }

  private static boolean isVoucher(String body) {
    return "voucher".equals(getText(body, "source")) || "42".equals(getText(body, "source"));
  }

  private void addAmount(Jedis redis, String id, long amount) throws Exception {
    long balance = Long.parseLong(redis.get("wallet:" + id));
    simulateWork();
    redis.set("wallet:" + id, Long.toString(balance + amount));
  }
}
