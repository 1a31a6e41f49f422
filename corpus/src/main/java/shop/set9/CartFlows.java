package shop.set9;

import static shop.Operations.chargeCard;
import static shop.Operations.sendAmount;
import static shop.Service.BILLING;
import static shop.Service.INVENTORY;
import static shop.Service.ORDERS;
import static shop.set9.Audits.getNetCharge;
import static shop.set9.Calls.forwardTo;
import static shop.set9.Calls.retryUntil;
import static shop.set9.Keys.getElements;
import static shop.set9.Keys.sumFields;

import java.util.List;
import java.util.TreeSet;
import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Tasks;

/** Keeps shopping carts in Redis. */
final class CartFlows {
  private CartFlows() {}

  static void registerFlows(Team team) {
    registerLines(team);
    registerTotals(team);
    registerLifecycle(team);
  }

  private static void registerLines(Team team) {
    team.addFlow(
            "quickadd",
            "Adding a product watches the cart, and loads and saves it until EXEC succeeds")
        .addDocument("cart", "lines", List.of("sku-1"))
        .onCommand(
            "add",
            c -> {
              try (var jedis = c.openJedis()) {
                jedis.watch(c.toKey("cart"));
                retryUntil(
                    c,
                    () -> {
                      Document cart = Document.parseJson(jedis.get(c.toKey("cart")));
                      c.callService("price");
                      var multi = jedis.multi();
                      multi.set(
                          c.toKey("cart"), cart.appendElement("lines", "sku-" + c.amount).toJson());
                      return multi.exec() != null;
                    });
              }
            })
        .inService(INVENTORY)
        .onCommand("price", Context::simulateWork)
        .verifyWith(
            "add:20 | add:31 | add:47",
            t -> t.loadDocument("cart").getList("lines").size() == 1 + t.countOk("add"));

    team.addFlow(
            "emptyline",
            "Quantities change atomically, and a line that has reached zero is deleted")
        .onCommand("create", c -> c.redis.hset(c.toKey("cart"), "sku-1", "1"))
        .onCommand(
            "decrease",
            c -> {
              if (c.redis.hincrBy(c.toKey("cart"), "sku-1", -1) <= 0) {
                c.callService("releaseHold");
                c.redis.hdel(c.toKey("cart"), "sku-1");
              }
            })
        .showHash("cart")
        .inService(INVENTORY)
        .onCommand("releaseHold", Context::simulateWork)
        .inService(ORDERS)
        .onPost(
            "reorder",
            c -> Reply.ok("quantity", c.redis.hincrBy(c.toKey("cart"), "sku-1", c.amount)))
        .verifyWith("decrease | reorder:3+30", t -> t.getField("cart", "sku-1") == 3);

    team.addFlow(
            "saveforlater", "A line moves between the cart and the saved list with one command")
        .onCommand("create", c -> c.redis.sadd(c.toKey("cart"), "sku-1", "sku-2"))
        .onPost(
            "save",
            c -> {
              c.require(c.redis.sismember(c.toKey("cart"), "sku-" + c.amount), 404, "no_such_line");
              c.simulateWork();
              return Reply.ok(
                  "moved", c.redis.smove(c.toKey("cart"), c.toKey("saved"), "sku-" + c.amount));
            })
        .onGet("saved", c -> Reply.page(new TreeSet<>(c.redis.smembers(c.toKey("saved")))))
        .inService(ORDERS)
        .onCommand(
            "buyLine",
            c -> {
              c.require(
                  c.redis.smove(c.toKey("cart"), c.toKey("ordered"), "sku-" + c.amount) == 1,
                  404,
                  "no_such_line");
              chargeCard(c, 990);
            })
        .verifyWith(
            "save:1 | buyLine:1+20 | save:2",
            t ->
                t.redis.scard(t.toKey("saved")) + t.countOk("buyLine") == 2
                    && getNetCharge(t) == 990 * t.countOk("buyLine"));

    team.addFlow(
            "offlinecart",
            "A device uploads numbered changes again after a timeout, and a script applies each number once")
        .onPost(
            "sync",
            c -> {
              long appliedCount = 0;
              for (long number = c.getField("cart", "applied") + 1; number <= c.amount; number++) {
                c.callService("validate");
                appliedCount +=
                    c.evalScript(
                        """
                if (redis.call('hget', KEYS[1], 'applied') or 0) + 1 ~= tonumber(ARGV[1]) then return 0 end
                redis.call('hincrby', KEYS[1], 'quantity', 2)
                redis.call('hset', KEYS[1], 'applied', ARGV[1])
                return 1
                """,
                        "cart",
                        number);
              }
              return Reply.ok("appliedCount", appliedCount);
            })
        .showHash("cart")
        .inService(INVENTORY)
        .onCommand("validate", Context::simulateWork)
        .verifyWith("sync:2 | sync:3+20", t -> t.getField("cart", "quantity") == 6);

    team.addFlow(
            "cartundo",
            "Each change of a quantity is logged after it is made, and an undo reverses the change that it popped")
        .onCommand(
            "add",
            c -> {
              c.redis.hincrBy(c.toKey("cart"), "sku-1", c.amount);
              c.simulateWork();
              c.redis.rpush(c.toKey("changes"), Long.toString(c.amount));
            })
        .showHash("cart")
        .inService(ORDERS)
        .onPost(
            "undo",
            c -> {
              String change = c.redis.rpop(c.toKey("changes"));
              c.require(change != null, 404, "nothing_to_undo");
              c.simulateWork();
              return Reply.ok(
                  "quantity", c.redis.hincrBy(c.toKey("cart"), "sku-1", -Long.parseLong(change)));
            })
        .verifyWith(
            "add:2; add:3 | undo+20 | undo+90",
            t ->
                t.getField("cart", "sku-1")
                    == getElements(t, "changes").stream().mapToLong(Long::parseLong).sum());

    team.addFlow(
            "freesample",
            "A cart gets one free sample, and the request whose sample was not stored returns it to stock")
        .seedKey("samples", 20)
        .onPost(
            "offerSample",
            c -> {
              if (!c.redis.hexists(c.toKey("cart"), "sample")) {
                sendAmount(c, "adjustSamples", -1);
                c.simulateWork();
                if (c.redis.hsetnx(c.toKey("cart"), "sample", "sku-" + c.amount) == 0) {
                  sendAmount(c, "adjustSamples", 1);
                }
              }
              return Reply.ok("sample", c.redis.hget(c.toKey("cart"), "sample"));
            })
        .inService(INVENTORY)
        .onCommand("adjustSamples", c -> c.incrementBy("samples", c.amount))
        .showKeys("samples")
        .verifyWith(
            "offerSample:71 | offerSample:72",
            t -> t.getLong("samples") == 19 && t.countDistinct("offerSample", "sample") == 1);
  }

  private static void registerTotals(Team team) {
    team.addFlow(
            "dutyandfreight",
            "Two services price a cart in parallel, and the one that counts the last answer bills it")
        .onCommand("create", c -> c.redis.hset(c.toKey("charges"), "goods", "4000"))
        .onCommand("checkout", c -> Tasks.callInParallel(c, "addDuty", "addFreight"))
        .showHash("charges")
        .inService(BILLING)
        .onCommand("addDuty", c -> addCharge(c, "duty", 480, 150))
        .inService(INVENTORY)
        .onCommand(
            "addFreight",
            c -> {
              c.simulateWork();
              addCharge(c, "freight", 950, 0);
            })
        .verifyWith("checkout", t -> getNetCharge(t) == 5430);

    team.addFlow(
            "totalfingerprint",
            "A stored total names the lines that it covers, and a reader recomputes one that does not match")
        .onPost(
            "add",
            c -> {
              c.redis.rpush(c.toKey("prices"), Long.toString(c.amount));
              return Reply.ok(c.fetchDocument("total"));
            })
        .inService(BILLING)
        .onGet(
            "total",
            c -> {
              List<String> prices = getElements(c, "prices");
              Document total = c.loadDocument("total");
              if (total.getLong("fingerprint") != prices.hashCode()) {
                Thread.sleep(120 / Math.max(1, prices.size()));
                total =
                    c.saveDocument(
                        "total",
                        Document.of(
                            "fingerprint",
                            prices.hashCode(),
                            "cents",
                            prices.stream().mapToLong(Long::parseLong).sum()));
              }
              return Reply.ok(total);
            })
        .inService(ORDERS)
        .onCommand("checkout", c -> chargeCard(c, c.fetchDocument("total").getLong("cents")))
        .verifyWith("add:700 | add:1250+20; checkout", t -> getNetCharge(t) == 1950);

    team.addFlow(
            "cartseqlock",
            "An edit keeps a sequence number odd while it writes two keys, and checkout reads until it is even and unchanged")
        .onCommand("create", c -> c.redis.mset(c.toKey("subtotal"), "3000", c.toKey("fee"), "495"))
        .onCommand(
            "add",
            c ->
                c.runLocked(
                    100,
                    () -> {
                      c.incrementBy("sequence", 1);
                      long subtotal = c.incrementBy("subtotal", c.amount);
                      c.simulateWork();
                      c.setValue("fee", subtotal >= 5000 ? 0 : 495);
                      c.incrementBy("sequence", 1);
                    }))
        .showKeys("subtotal", "fee")
        .inService(BILLING)
        .onCommand(
            "authorize",
            c ->
                retryUntil(
                    c,
                    () -> {
                      long sequence = c.getLong("sequence");
                      long total = c.getLong("subtotal") + c.getLong("fee");
                      c.simulateWork();
                      return sequence % 2 == 0
                          && c.getLong("sequence") == sequence
                          && chargeCard(c, total);
                    }))
        .verifyWith(
            "add:2400 | authorize+20", t -> List.of(0L, 3495L, 5400L).contains(getNetCharge(t)));

    team.addFlow(
            "cartswapscript",
            "A script stores the cart only if its text is still the one that was loaded")
        .addDocument("cart", "itemCount", 1, "subtotal", 500)
        .onCommand(
            "add",
            c ->
                retryUntil(
                    c,
                    () -> {
                      String loaded = c.getString("cart");
                      c.callService("price");
                      Document cart =
                          Document.parseJson(loaded)
                              .incrementField("itemCount", 1)
                              .incrementField("subtotal", c.amount);
                      return c.evalScript(
                              "if redis.call('get', KEYS[1]) ~= ARGV[1] then return 0 end redis.call('set', KEYS[1], ARGV[2]) return 1",
                              "cart",
                              loaded,
                              cart.toJson())
                          == 1;
                    }))
        .inService(INVENTORY)
        .onCommand("price", Context::simulateWork)
        .verifyWith(
            "add:250 | add:400 | add:125", t -> t.loadDocument("cart").getLong("subtotal") == 1275);
  }

  private static void registerLifecycle(Team team) {
    team.addFlow(
            "cartrehydrate",
            "An archived cart is restored field by field without replacing a quantity that is already live")
        .addEntity("archive", "quantity bigint default 2")
        .onPost(
            "add",
            c -> {
              if (!c.redis.hexists(c.toKey("cart"), "sku-1")) {
                String archived = c.fetchDocument("restore").getString("quantity");
                c.redis.hsetnx(c.toKey("cart"), "sku-1", archived);
              }
              return Reply.ok("quantity", c.redis.hincrBy(c.toKey("cart"), "sku-1", c.amount));
            })
        .showHash("cart")
        .inService(ORDERS)
        .onGet(
            "restore",
            c -> {
              c.simulateWork();
              return Reply.ok(c.selectRow("archive"));
            })
        .verifyWith("add:1 | add:3+20", t -> t.getField("cart", "sku-1") == 6);

    team.addFlow(
            "cartmailbox",
            "Cart commands are queued, and whichever request holds the lock applies all that are waiting")
        .addDocument("cart", "quantity", 0)
        .onPost(
            "submit",
            c -> {
              c.redis.rpush(c.toKey("commands"), Long.toString(c.amount));
              c.runLocked(
                  100,
                  () -> {
                    String command;
                    while ((command = c.redis.lpop(c.toKey("commands"))) != null) {
                      Document cart = c.loadDocument("cart");
                      c.simulateWork();
                      c.saveDocument(
                          "cart", cart.incrementField("quantity", Long.parseLong(command)));
                    }
                  });
              return Reply.ok(c.loadDocument("cart"));
            })
        .inService(ORDERS)
        .onCommand("reorder", forwardTo("submit"))
        .verifyWith(
            "submit:2 | reorder:5+10 | submit:1+20",
            t -> t.loadDocument("cart").getLong("quantity") == 8);

    team.addFlow(
            "cartdetach",
            "Checkout reads and deletes the cart in one MULTI, so a late line starts the next cart")
        .onCommand("create", c -> c.redis.hset(c.toKey("cart"), "sku-1", "1500"))
        .onCommand("add", c -> c.redis.hincrBy(c.toKey("cart"), "sku-2", c.amount))
        .showHash("cart")
        .inService(ORDERS)
        .onPost(
            "checkout",
            c -> {
              c.require(c.redis.exists(c.toKey("cart")), 422, "empty_cart");
              c.simulateWork();
              try (var jedis = c.openJedis()) {
                var multi = jedis.multi();
                var prices = multi.hvals(c.toKey("cart"));
                multi.del(c.toKey("cart"));
                multi.exec();
                long total = prices.get().stream().mapToLong(Long::parseLong).sum();
                c.require(total > 0, 422, "empty_cart");
                chargeCard(c, total);
                return Reply.created("total", total);
              }
            })
        .verifyWith(
            "checkout | checkout+10 | add:600+60",
            t -> getNetCharge(t) + sumFields(t, "cart") == 2100);
  }

  private static void addCharge(Context c, String name, long cents, long lookupMillis)
      throws Exception {
    boolean isLast = c.incrementBy("answers", 1) == 2;
    Thread.sleep(lookupMillis);
    c.redis.hset(c.toKey("charges"), name, Long.toString(cents));
    if (isLast) {
      chargeCard(c, sumFields(c, "charges"));
    }
  }
}
