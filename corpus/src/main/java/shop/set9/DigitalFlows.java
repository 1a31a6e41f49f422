package shop.set9;

import static shop.Operations.chargeCard;
import static shop.Operations.refundCard;
import static shop.Operations.sendAmount;
import static shop.Operations.sendPayout;
import static shop.Service.BILLING;
import static shop.Service.ORDERS;
import static shop.Service.STOREFRONT;
import static shop.set8.Requests.generateToken;
import static shop.set8.Rows.matchesRow;
import static shop.set9.Audits.getNetCharge;
import static shop.set9.Calls.forwardTo;
import static shop.set9.Calls.retryUntil;
import static shop.set9.Keys.getElements;
import static shop.set9.Statements.insertOnce;
import static shop.set9.Statements.requireUpdate;

import java.util.TreeSet;
import redis.clients.jedis.args.ListDirection;
import redis.clients.jedis.params.ZAddParams;
import shop.Context;
import shop.Reply;

/** Sells license keys, downloads and media rentals. */
final class DigitalFlows {
  private DigitalFlows() {}

  static void registerFlows(Team team) {
    registerLicenses(team);
    registerLibraries(team);
    registerFiles(team);
  }

  private static void registerLicenses(Team team) {
    team.addFlow(
            "gamekey",
            "The payment webhook and the order page each deliver as many game keys as the order still lacks")
        .addRecordTable("deliveries")
        .onCommand(
            "create", c -> c.redis.rpush(c.toKey("keys"), "7QF2", "M3ZD", "TT8C", "X0PL", "B6NR"))
        .onPost(
            "deliver",
            c -> {
              for (long count = c.countRows("deliveries"); count < 2; count++) {
                c.simulateWork();
                c.insertRecord("deliveries", c.redis.lpop(c.toKey("keys")), 1);
              }
              return Reply.ok("keyCount", c.countRows("deliveries"));
            })
        .inService(BILLING)
        .onCommand("webhook", forwardTo("deliver"))
        .inService(STOREFRONT)
        .onCommand("openOrder", forwardTo("deliver"))
        .verifyWith("webhook | openOrder", t -> t.countRows("deliveries") == 2);

    team.addFlow(
            "keyescrow",
            "A key moves to a pending list during payment, and returns to the pool after a decline")
        .onCommand("create", c -> c.redis.rpush(c.toKey("pool"), "A1-K7", "B2-M9", "C3-P4"))
        .onPost(
            "sell",
            c -> {
              String key =
                  c.redis.lmove(
                      c.toKey("pool"), c.toKey("pending"), ListDirection.LEFT, ListDirection.RIGHT);
              c.require(key != null, "sold_out");
              boolean isPaid = c.callService("pay");
              c.redis.lrem(c.toKey("pending"), 1, key);
              c.redis.lpush(c.toKey(isPaid ? "sold" : "pool"), key);
              c.require(isPaid, 402, "declined");
              return Reply.created("key", key);
            })
        .onGet("sold", c -> Reply.page(getElements(c, "sold")))
        .inService(BILLING)
        .onCommand(
            "pay",
            c -> {
              c.simulateWork();
              c.require(chargeCard(c, c.amount), 402, "declined");
            })
        .verifyWith(
            "sell:9500 | sell:1500+10 | sell:1500+20",
            t ->
                t.countDistinct("sell", "key") == 2
                    && getElements(t, "pool").size() == 1
                    && getElements(t, "pending").isEmpty());

    team.addFlow(
            "activationslots",
            "An activation tries the license's numbered slots in turn, and each slot is unique")
        .addRecordTable("activations", "unique (parent_id, kind)")
        .onPost(
            "activate",
            c -> {
              long usedCount = c.countRows("activations");
              c.callService("attest");
              for (long slot = usedCount + 1; slot <= 2; slot++) {
                if (insertOnce(c, "activations", "slot-" + slot, 1)) {
                  return Reply.created("slot", slot);
                }
              }
              throw new Context.RejectedException(403, "activation_limit");
            })
        .inService(STOREFRONT)
        .onCommand("attest", Context::simulateWork)
        .verifyWith(
            "activate | activate | activate",
            t -> t.countOk("activate") == 2 && t.countRows("activations") == 2);

    team.addFlow(
            "floatingseats",
            "Floating seats are a semaphore, and each session that got one adds its minutes to the usage")
        .seedKey("free", 2)
        .onCommand(
            "runSession",
            c -> {
              retryUntil(
                  c,
                  () -> {
                    if (c.incrementBy("free", -1) >= 0) {
                      return true;
                    }
                    c.incrementBy("free", 1);
                    c.simulateWork();
                    return false;
                  });
              try {
                sendAmount(c, "meter", c.amount);
              } finally {
                c.incrementBy("free", 1);
              }
            })
        .inService(BILLING)
        .onCommand(
            "meter",
            c -> {
              c.simulateWork();
              c.incrementBy("minutes", c.amount);
            })
        .showKeys("free", "minutes")
        .verifyWith(
            "runSession:15 | runSession:15 | runSession:15",
            t -> t.getLong("free") == 2 && t.getLong("minutes") == 15 * t.countOk("runSession"));

    team.addFlow(
            "licenseresale",
            "A resale changes the license's owner only if the seller still owns it, and then moves the money")
        .addEntity("license", "owner text default 'seller', transfer_count bigint default 0")
        .onCommand(
            "transfer",
            c ->
                requireUpdate(
                    c,
                    "license",
                    "owner = :user, transfer_count = transfer_count + 1",
                    "owner = 'seller'"))
        .inService(BILLING)
        .onCommand(
            "settle",
            c -> {
              chargeCard(c, c.amount);
              sendPayout(c, c.amount * 9 / 10);
            })
        .inService(ORDERS)
        .onCommand(
            "buy",
            c -> {
              c.require(
                  c.fetchDocument("license").getString("owner").equals("seller"), 410, "sold");
              c.simulateWork();
              sendAmount(c, "transfer", 1);
              sendAmount(c, "settle", c.amount);
            })
        .verifyWith(
            "buy:2000 | buy:2000", t -> getNetCharge(t) == 2000 && t.sumGateway("payouts") == 1800);
  }

  private static void registerLibraries(Team team) {
    team.addFlow(
            "renttoown",
            "A rental is a key with an expiry, which an extension prolongs and a purchase removes")
        .onCommand("create", c -> c.redis.setex(c.toKey("access"), 86400, "hd"))
        .onCommand(
            "extend",
            c -> {
              long secondsLeft = c.redis.ttl(c.toKey("access"));
              c.require(secondsLeft > 0, "not_rented");
              sendAmount(c, "authorize", c.amount);
              c.redis.expire(c.toKey("access"), secondsLeft + 86400);
            })
        .onGet("access", c -> Reply.ok("isOwned", c.redis.ttl(c.toKey("access")) == -1))
        .inService(BILLING)
        .onCommand(
            "authorize",
            c -> {
              Thread.sleep(120);
              chargeCard(c, c.amount);
            })
        .inService(ORDERS)
        .onCommand(
            "buy",
            c -> {
              chargeCard(c, c.amount);
              c.redis.persist(c.toKey("access"));
            })
        .verifyWith("extend:199 | buy:1299+30", t -> t.redis.ttl(t.toKey("access")) == -1);

    team.addFlow(
            "completealbum",
            "Buying an album or a track charges only for the tracks that the request added to the library")
        .onPost(
            "grant",
            c -> {
              String[] tracks =
                  c.amount == 0
                      ? new String[] {"1", "2", "3", "4"}
                      : new String[] {Long.toString(c.amount)};
              return Reply.ok("addedCount", c.redis.sadd(c.toKey("library"), tracks));
            })
        .onGet("library", c -> Reply.page(new TreeSet<>(c.redis.smembers(c.toKey("library")))))
        .inService(ORDERS)
        .onPost(
            "buy",
            c -> {
              c.require(c.fetchDocument("library").getLong("total") < 4, "already_owned");
              c.simulateWork();
              long price = 129 * c.fetchDocument("grant").getLong("addedCount");
              c.require(price > 0, "already_owned");
              chargeCard(c, price);
              return Reply.created("price", price);
            })
        .verifyWith("buy:0 | buy:3", t -> getNetCharge(t) == 516);

    team.addFlow(
            "rentalwindow",
            "The first playback starts a rental's 48 hours, and every device gets the stored end time")
        .addEntity("rental", "ends_at timestamptz, play_count bigint default 0")
        .onPost(
            "start",
            c ->
                Reply.ok(
                    c.queryDocument(
                        "update @rental set ends_at = coalesce(ends_at, now() + interval '48 hours'), play_count = play_count + 1 where id = :id returning ends_at")))
        .inService(STOREFRONT)
        .onPost(
            "play",
            c -> {
              c.require(
                  matchesRow(c, "rental", "ends_at is null or ends_at > now()"), 410, "expired");
              c.simulateWork();
              return Reply.ok(c.fetchDocument("start"));
            })
        .verifyWith(
            "play | play",
            t ->
                t.countDistinct("play", "ends_at") == 1
                    && t.selectLong("rental", "play_count") == 2);

    team.addFlow(
            "furthestpage", "Devices report their page, and a sorted set keeps the furthest one")
        .onPost(
            "report",
            c -> {
              Double stored = c.redis.zscore(c.toKey("progress"), "book");
              if (stored == null || stored < c.amount) {
                c.simulateWork();
                c.redis.zadd(
                    c.toKey("progress"), (double) c.amount, "book", ZAddParams.zAddParams().gt());
              }
              return Reply.ok("page", c.redis.zscore(c.toKey("progress"), "book"));
            })
        .inService(STOREFRONT)
        .onPost("sync", c -> Reply.ok(c.fetchDocument("report")))
        .verifyWith(
            "sync:212 | sync:187+20", t -> t.redis.zscore(t.toKey("progress"), "book") == 212);

    team.addFlow(
            "refundordownload",
            "A refund needs a title that was never downloaded, and a download one that was not refunded")
        .addEntity("purchase", "download_count bigint default 0, refunded boolean default false")
        .onCommand(
            "download",
            c ->
                requireUpdate(c, "purchase", "download_count = download_count + 1", "not refunded"))
        .inService(BILLING)
        .onCommand(
            "refund",
            c -> {
              c.require(
                  c.fetchDocument("purchase").getLong("download_count") == 0, 403, "downloaded");
              c.simulateWork();
              requireUpdate(
                  c, "purchase", "refunded = true", "download_count = 0 and not refunded");
              refundCard(c, c.amount);
            })
        .verifyWith(
            "refund:899 | download+25 | download+90",
            t -> (t.sumGateway("refunds") == 899) == (t.countOk("download") == 0));
  }

  private static void registerFiles(Team team) {
    team.addFlow(
            "ticketpack",
            "An e-ticket is appended to the event's pack file, whose length gives the offset for its download")
        .addRecordTable("offsets")
        .onPost(
            "issue",
            c -> {
              long offset = c.redis.strlen(c.toKey("pack"));
              c.callService("sign");
              c.redis.append(c.toKey("pack"), "ticket:" + c.user + ";");
              return Reply.created("downloadId", c.insertRecord("offsets", "ticket", offset));
            })
        .showKeys("pack")
        .inService(BILLING)
        .onCommand("sign", Context::simulateWork)
        .inService(ORDERS)
        .onCommand("fulfill", forwardTo("issue"))
        .verifyWith(
            "fulfill | fulfill",
            t ->
                t
                    .queryDocuments("select actor, amount from @offsets where parent_id = :id")
                    .stream()
                    .allMatch(
                        row ->
                            t.getString("pack")
                                .startsWith(
                                    "ticket:" + row.getString("actor"),
                                    (int) row.getLong("amount"))));

    team.addFlow(
            "watermarkonce",
            "One download renders the watermarked copy, and the others poll for its result")
        .onPost(
            "prepare",
            c -> {
              if (c.getString("copy") == null && c.setIfAbsent("renderer", c.user, 300)) {
                c.simulateWork();
                c.setValue("copy", "copies/" + generateToken());
              }
              retryUntil(
                  c,
                  () -> {
                    c.simulateWork();
                    return c.getString("copy") != null;
                  });
              return Reply.ok(
                  "url", c.getString("copy"), "download", c.incrementBy("downloads", 1));
            })
        .showKeys("copy", "downloads")
        .inService(STOREFRONT)
        .onPost("download", c -> Reply.ok(c.fetchDocument("prepare")))
        .verifyWith(
            "download | download | download+30",
            t ->
                t.countDistinct("download", "url") == 1
                    && t.getLong("downloads") == t.countOk("download"));

    team.addFlow(
            "uploadquota",
            "An upload reserves the maximum size, and returns what the stored file did not need")
        .addEntity("quota", "used bigint default 0")
        .addRecordTable("files")
        .onCommand(
            "reserve",
            c -> requireUpdate(c, "quota", "used = used + :amount", "used + :amount <= 1000"))
        .onSql("release", "update @quota set used = used - :amount where id = :id")
        .inService(STOREFRONT)
        .onCommand(
            "upload",
            c -> {
              sendAmount(c, "reserve", 400);
              c.simulateWork();
              c.insertRecord("files", "video", c.amount);
              sendAmount(c, "release", 400 - c.amount);
            })
        .verifyWith(
            "upload:120 | upload:90 | upload:260+20",
            t -> t.selectLong("quota", "used") == t.sumRecords("files"));
  }
}
