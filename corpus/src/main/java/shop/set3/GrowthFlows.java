package shop.set3;

import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import redis.clients.jedis.StreamEntryID;
import shop.Catalog;
import shop.Context;
import shop.Document;
import shop.Service;

/** Correct marketing features on native Redis data structures, with minimal responses. */
final class GrowthFlows {
  private GrowthFlows() {}

  static void registerFlows(Catalog catalog) {
    addTrending(catalog);
    addCampaignReach(catalog);
    addSearchHistory(catalog);
    addVariantAssignment(catalog);
    addRaffle(catalog);
    addCodePool(catalog);
    addSneakerDrop(catalog);
    addDailyCheckin(catalog);
    addClickBuffer(catalog);
    addFunnel(catalog);
    addLowestPrice(catalog);
    addPoll(catalog);
    addBrandFollow(catalog);
    addPushCap(catalog);
    addMailDigest(catalog);
    addShareLink(catalog);
    addGroupBuy(catalog);
    addRestockAlert(catalog);
    addDelayedCashback(catalog);
    addUnreadOffers(catalog);
  }

  private static void addTrending(Catalog catalog) {
    catalog
        .addFlow("trending", "Product views increment a sorted set, which the home page ranks")
        .onPost("view", c -> c.redis.zincrby(c.toKey("rank"), 1, "product-" + c.amount))
        .onGet("home", c -> c.redis.zrevrange(c.toKey("rank"), 0, 4))
        .verifyWith(
            "view:1 | view:2 | view:2 | home",
            t -> t.redis.zscore(t.toKey("rank"), "product-2") == 2);
  }

  private static void addCampaignReach(Catalog catalog) {
    catalog
        .addFlow("campaignreach", "A HyperLogLog and a counter feed a campaign dashboard")
        .onCommand(
            "impression",
            c -> {
              c.redis.pfadd(c.toKey("visitors"), c.user);
              c.incrementBy("impressions", 1);
            })
        .onGet(
            "dashboard",
            c -> {
              long reach = c.redis.pfcount(c.toKey("visitors"));
              return Document.of(
                  "reach",
                  reach,
                  "frequency",
                  c.getLong("impressions") / (double) Math.max(1, reach));
            })
        .verifyWith(
            "impression | impression | impression | dashboard", t -> t.getLong("impressions") == 3);
  }

  private static void addSearchHistory(Catalog catalog) {
    catalog
        .addFlow(
            "searchhistory",
            "A capped list uses separate LREM, LPUSH and LTRIM commands, and its reader removes duplicates")
        .onCommand(
            "search",
            c -> {
              String key = c.toKey("terms");
              String term = "term-" + c.amount;
              c.redis.lrem(key, 0, term);
              c.redis.lpush(key, term);
              c.redis.ltrim(key, 0, 2);
            })
        .onGet(
            "suggestions", c -> c.redis.lrange(c.toKey("terms"), 0, 2).stream().distinct().toList())
        .verifyWith(
            "search:1; search:2 | search:3 | search:4 | suggestions",
            t ->
                Set.copyOf(t.redis.lrange(t.toKey("terms"), 0, -1))
                    .equals(Set.of("term-2", "term-3", "term-4")));
  }

  private static void addVariantAssignment(Catalog catalog) {
    catalog
        .addFlow("variantassignment", "A random variant is stored with HSETNX and read back")
        .onPost(
            "assign",
            c -> {
              String key = c.toKey("experiments");
              if (!c.redis.hexists(key, "hero")) {
                c.simulateWork();
                c.redis.hsetnx(key, "hero", "variant-" + ThreadLocalRandom.current().nextInt(4));
              }
              return c.redis.hget(key, "hero");
            })
        .showHash("experiments")
        .verifyWith("assign | assign | assign", t -> t.countDistinct("assign") == 1);
  }

  private static void addRaffle(Catalog catalog) {
    catalog
        .addFlow(
            "raffle",
            "SISMEMBER is a fast path, and the result of SADD decides whether an entry counts")
        .onPost(
            "enter",
            c -> {
              String member = "household-" + c.amount;
              if (c.redis.sismember(c.toKey("entrants"), member)) {
                return "already_entered";
              }
              c.simulateWork();
              if (c.redis.sadd(c.toKey("entrants"), member) == 1) {
                c.incrementBy("tickets", 1);
              }
              return "entered";
            })
        .showKeys("tickets")
        .verifyWith("enter:1 | enter:1 | enter:2; enter:1", t -> t.getLong("tickets") == 2);
  }

  private static void addCodePool(Catalog catalog) {
    catalog
        .addFlow("codepool", "LPOP assigns each welcome code once, after an advisory LLEN")
        .onCommand(
            "create", c -> c.redis.rpush(c.toKey("codes"), "WELCOME-A" + c.id, "WELCOME-B" + c.id))
        .onPost(
            "claim",
            c -> {
              c.require(c.redis.llen(c.toKey("codes")) > 0, 410, "campaign_ended");
              c.simulateWork();
              String code = c.redis.lpop(c.toKey("codes"));
              c.require(code != null, "no_code_left");
              c.redis.hset(c.toKey("owners"), code, c.user);
              return code;
            })
        .showHash("owners")
        .verifyWith(
            "claim | claim | claim", t -> t.countOk("claim") == 2 && t.countDistinct("claim") == 2);
  }

  private static void addSneakerDrop(Catalog catalog) {
    catalog
        .addFlow("sneakerdrop", "DECR admits a buyer, and a negative result is compensated")
        .seedKey("pairs", 2)
        .onCommand(
            "buy",
            c -> {
              if (c.redis.decr(c.toKey("pairs")) < 0) {
                c.redis.incr(c.toKey("pairs"));
                throw new Context.RejectedException(410, "sold_out");
              }
              c.callGateway("charges", 1800, null);
            })
        .onGet("product", c -> Math.max(0, c.getLong("pairs")))
        .verifyWith(
            "buy | buy | buy | buy | product",
            t -> t.sumGateway("charges") == 3600 && t.getLong("pairs") == 0);
  }

  private static void addDailyCheckin(Catalog catalog) {
    catalog
        .addFlow("dailycheckin", "The previous bit that SETBIT returns guards the daily reward")
        .onPost(
            "checkin",
            c -> {
              if (!c.redis.setbit(c.toKey("days"), c.amount, true)) {
                c.incrementBy("coins", 5);
              }
              return c.getLong("coins");
            })
        .onGet(
            "calendar",
            c ->
                Document.of("days", c.redis.bitcount(c.toKey("days")), "coins", c.getLong("coins")))
        .verifyWith("checkin:7; checkin:8 | checkin:8 | calendar", t -> t.getLong("coins") == 10);
  }

  private static void addClickBuffer(Catalog catalog) {
    catalog
        .addFlow("clickbuffer", "A flush moves buffered clicks to SQL with GETDEL")
        .seedTable("banners", "clicks bigint default 0")
        .onCommand("click", c -> c.incrementBy("buffer", 1))
        .inService(Service.BILLING)
        .onPost(
            "flush",
            c -> {
              long clickCount = Context.parseLong(c.redis.getDel(c.toKey("buffer")));
              if (clickCount > 0) {
                c.update("update @banners set clicks = clicks + ? where id = :id", clickCount);
              }
              return clickCount;
            })
        .showRows("select clicks from @banners where id = :id")
        .verifyWith(
            "click; click | flush | click | flush | page; flush",
            t -> t.selectLong("banners", "clicks") == 3);
  }

  private static void addFunnel(Catalog catalog) {
    catalog
        .addFlow("funnel", "Funnel events go to a stream and to per-step counters")
        .onCommand(
            "track",
            c -> {
              c.redis.xadd(c.toKey("events"), StreamEntryID.NEW_ENTRY, Map.of("visitor", c.user));
              c.redis.hincrBy(c.toKey("steps"), "step-" + c.amount, 1);
            })
        .onGet("volume", c -> c.redis.xlen(c.toKey("events")))
        .showHash("steps")
        .verifyWith(
            "track:1 | track:1 | track:2 | volume",
            t -> t.redis.xlen(t.toKey("events")) == 3 && t.getField("steps", "step-1") == 2);
  }

  private static void addLowestPrice(Catalog catalog) {
    catalog
        .addFlow("lowestprice", "A script keeps the lowest competitor price")
        .seedKey("cents", 5000)
        .onPost(
            "observe",
            c ->
                c.evalScript(
                    "if tonumber(ARGV[1]) < tonumber(redis.call('get', KEYS[1])) then redis.call('set', KEYS[1], ARGV[1]) return 1 end return 0",
                    "cents",
                    c.amount))
        .onGet("badge", c -> c.getLong("cents") >= 4500 ? "best_price" : "price_match")
        .verifyWith("observe:4200 | observe:4700 | badge", t -> t.getLong("cents") == 4200);
  }

  private static void addPoll(Catalog catalog) {
    catalog
        .addFlow("poll", "SET with GET returns the previous vote, whose count is then decremented")
        .onCommand(
            "vote",
            c -> {
              String option = "option-" + c.amount;
              String previous = c.redis.setGet(c.toKey("ballot"), option);
              c.redis.hincrBy(c.toKey("counts"), option, 1);
              if (previous != null) {
                c.redis.hincrBy(c.toKey("counts"), previous, -1);
              }
            })
        .showHash("counts")
        .showKeys("ballot")
        .verifyWith(
            "vote:1; vote:2 | vote:3",
            t ->
                t.getField("counts", t.getString("ballot")) == 1
                    && t.redis.hvals(t.toKey("counts")).stream().mapToLong(Long::parseLong).sum()
                        == 1);
  }

  private static void addBrandFollow(Catalog catalog) {
    catalog
        .addFlow("brandfollow", "MULTI updates both directions of a follow relation")
        .onCommand(
            "follow",
            c -> {
              try (var multi = c.redis.multi()) {
                multi.sadd(c.toKey("brands"), "brand-7");
                multi.sadd(c.toKey("followers"), "customer-" + c.id);
                multi.exec();
              }
            })
        .onCommand(
            "unfollow",
            c -> {
              try (var multi = c.redis.multi()) {
                multi.srem(c.toKey("brands"), "brand-7");
                multi.srem(c.toKey("followers"), "customer-" + c.id);
                multi.exec();
              }
            })
        .onGet("brand", c -> c.redis.scard(c.toKey("followers")))
        .onGet("following", c -> c.redis.smembers(c.toKey("brands")))
        .verifyWith(
            "follow | unfollow | follow | brand",
            t -> t.redis.scard(t.toKey("brands")) == t.redis.scard(t.toKey("followers")));
  }

  private static void addPushCap(Catalog catalog) {
    catalog
        .addFlow("pushcap", "INCR limits daily notifications, and the first increment sets the TTL")
        .onCommand(
            "notify",
            c -> {
              long count = c.incrementBy("today", 1);
              if (count == 1) {
                c.redis.expire(c.toKey("today"), 86400);
              }
              c.requireQuota(count <= 2);
              c.callService("deliver");
            })
        .inService(Service.ORDERS)
        .onCommand("deliver", c -> c.redis.rpush(c.toKey("inbox"), "campaign-" + c.amount))
        .onGet("inbox", c -> c.redis.lrange(c.toKey("inbox"), 0, -1))
        .verifyWith("notify:1 | notify:2 | notify:3", t -> t.redis.llen(t.toKey("inbox")) == 2);
  }

  private static void addMailDigest(Catalog catalog) {
    catalog
        .addFlow("maildigest", "MULTI reads and clears the pending items of a digest")
        .addRecordTable("digests")
        .onCommand("append", c -> c.redis.rpush(c.toKey("items"), "offer-" + c.amount))
        .onPost(
            "compile",
            c -> {
              try (var multi = c.redis.multi()) {
                var items = multi.lrange(c.toKey("items"), 0, -1);
                multi.del(c.toKey("items"));
                multi.exec();
                if (!items.get().isEmpty()) {
                  c.insertRecord("digests", String.join(",", items.get()), items.get().size());
                }
                return items.get().size();
              }
            })
        .verifyWith(
            "append:1; compile | append:2 | compile | append:3; compile",
            t -> t.sumRecords("digests") == 3);
  }

  private static void addShareLink(Catalog catalog) {
    catalog
        .addFlow(
            "sharelink", "Concurrent misses create different share codes, all of which stay valid")
        .onPost(
            "share",
            c ->
                c.getCached(
                    "code",
                    86400,
                    () -> {
                      String code = UUID.randomUUID().toString().substring(0, 8);
                      c.redis.hset(c.toKey("targets"), code, "/products/" + c.id);
                      return code;
                    }))
        .onGet(
            "preview", c -> c.redis.hget(c.toKey("targets"), String.valueOf(c.getString("code"))))
        .verifyWith(
            "share | share; share",
            t -> t.redis.hlen(t.toKey("targets")) == t.countDistinct("share"));
  }

  private static void addGroupBuy(Catalog catalog) {
    catalog
        .addFlow("groupbuy", "The increment that reaches the threshold activates the deal")
        .addRecordTable("announcements")
        .onPost(
            "join",
            c -> {
              long count = c.redis.hincrBy(c.toKey("deal"), "members", 1);
              if (count == 3) {
                c.redis.hset(c.toKey("deal"), "state", "active");
                c.insertRecord("announcements", "deal_active", count);
              }
              return count;
            })
        .showHash("deal")
        .verifyWith("join; join | join | join | details", t -> t.countRows("announcements") == 1);
  }

  private static void addRestockAlert(Catalog catalog) {
    catalog
        .addFlow("restockalert", "Concurrent notifiers partition the subscribers with SPOP")
        .addRecordTable("alerts")
        .onCommand("subscribe", c -> c.redis.sadd(c.toKey("subscribers"), c.user))
        .inService(Service.INVENTORY)
        .onCommand(
            "notify",
            c -> {
              String subscriber;
              while ((subscriber = c.redis.spop(c.toKey("subscribers"))) != null) {
                c.insertRecord("alerts", subscriber, 1);
              }
            })
        .verifyWith(
            "subscribe | subscribe | subscribe; notify | notify", t -> t.countRows("alerts") == 3);
  }

  private static void addDelayedCashback(Catalog catalog) {
    catalog
        .addFlow(
            "delayedcashback",
            "Pollers read the same due entries, and ZREM selects the one that pays")
        .onCommand(
            "schedule",
            c ->
                c.redis.zadd(
                    c.toKey("due"), System.currentTimeMillis() - 1000.0, "purchase-" + c.amount))
        .onGet("backlog", c -> c.redis.zcard(c.toKey("due")))
        .inService(Service.BILLING)
        .onCommand(
            "poll",
            c -> {
              for (String purchase :
                  c.redis.zrangeByScore(c.toKey("due"), 0, System.currentTimeMillis())) {
                c.simulateWork();
                if (c.redis.zrem(c.toKey("due"), purchase) == 1) {
                  c.callGateway("payouts", 250, null);
                }
              }
            })
        .verifyWith("schedule:1 | schedule:2; poll | poll", t -> t.sumGateway("payouts") == 500);
  }

  private static void addUnreadOffers(Catalog catalog) {
    catalog
        .addFlow("unreadoffers", "Opening the inbox marks only the offers that it displayed")
        .onCommand("offer", c -> c.redis.sadd(c.toKey("unread"), "offer-" + c.amount))
        .onPost(
            "open",
            c -> {
              var offers = new TreeSet<>(c.redis.smembers(c.toKey("unread")));
              c.simulateWork();
              offers.forEach(offer -> c.redis.smove(c.toKey("unread"), c.toKey("read"), offer));
              return offers;
            })
        .onGet("badge", c -> c.redis.scard(c.toKey("unread")))
        .verifyWith(
            "offer:1; open | open | offer:2+20",
            t -> t.redis.scard(t.toKey("unread")) + t.redis.scard(t.toKey("read")) == 2);
  }
}
