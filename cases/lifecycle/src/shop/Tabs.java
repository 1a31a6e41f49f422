package shop;

import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.SetParams;
import shop.Server.Response;

/** A total in an expiring key, which is copied to a permanent invoice. */
final class Tabs {
  private static final long TTL_SECONDS = 60;

  private Tabs() {}

  static Response openTab(Jedis redis, String id, String total) {
    return new Response(200, redis.set("tab:" + id, total, SetParams.setParams().ex(TTL_SECONDS)));
  }

  static Response addItem(Jedis redis, String id, long price) throws InterruptedException {
    String total = redis.get("tab:" + id);
    if (total == null) {
      return new Response(404, "expired");
    }
    Thread.sleep(price > 500 ? 150 : 300);
    redis.set(
        "tab:" + id, Long.toString(Long.parseLong(total) + price), SetParams.setParams().keepTtl());
    return new Response(200, "accepted");
  }

  static Response closeTab(Jedis redis, String id) {
    String total = redis.get("tab:" + id);
    if (total == null) {
      return new Response(404, "expired");
    }
    redis.set("invoice:" + id, total);
    return new Response(200, "closed");
  }
}
