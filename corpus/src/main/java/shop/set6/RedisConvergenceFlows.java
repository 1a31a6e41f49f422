package shop.set6;

import static shop.Operations.callGatewayOnce;
import static shop.Operations.chargeCard;
import static shop.set6.RedisCommands.addMember;
import static shop.set6.RedisCommands.appendEntry;
import static shop.set6.RedisCommands.compareAndSet;
import static shop.set6.RedisCommands.deleteField;
import static shop.set6.RedisCommands.deleteKey;
import static shop.set6.RedisCommands.getEntries;
import static shop.set6.RedisCommands.getFields;
import static shop.set6.RedisCommands.getMembers;
import static shop.set6.RedisCommands.hasValue;
import static shop.set6.RedisCommands.incrementField;
import static shop.set6.RedisCommands.putField;
import static shop.set6.RedisCommands.removeMember;
import static shop.set6.RedisCommands.sumFields;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import redis.clients.jedis.params.ZAddParams;
import shop.Catalog;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Correct convergent data, load balancing, garbage collection and soft limits on Redis. */
final class RedisConvergenceFlows {
  private RedisConvergenceFlows() {}

  static void registerFlows(Catalog catalog) {
    addLeastLoadedPacker(catalog);
    addAcquirerBalance(catalog);
    addIdleAgent(catalog);
    addWorkStealing(catalog);
    addSegmentRollover(catalog);
    addObservedRemove(catalog);
    addSiblingCarts(catalog);
    addRegionalGossip(catalog);
    addRecheckedMirror(catalog);
    addOrphanUpload(catalog);
    addDanglingWatcher(catalog);
    addSessionRemnant(catalog);
    addSkippedBlock(catalog);
    addSoftBackpressure(catalog);
    addAdOverdelivery(catalog);
    addExcessEviction(catalog);
    addReorderBuffer(catalog);
    addBreakerProbes(catalog);
    addRedundantInvalidation(catalog);
  }

  private static void addLeastLoadedPacker(Catalog catalog) {
    catalog
        .addFlow(
            "leastloadedpacker",
            "Two orders choose the same shortest queue, and each is packed once")
        .inService(Service.INVENTORY)
        .onGet("station1", c -> Reply.page(getEntries(c, "station1")))
        .onGet("station2", c -> Reply.page(getEntries(c, "station2")))
        .onGet("packed", c -> Reply.page(getMembers(c, "packed")))
        .onPost(
            "route",
            c -> {
              int station =
                  c.redis.llen(c.toKey("station1")) <= c.redis.llen(c.toKey("station2")) ? 1 : 2;
              c.simulateWork();
              appendEntry(c, "station" + station, c.user);
              return Reply.accepted("station", station);
            })
        .onCommand(
            "pack",
            c -> {
              String order;
              while ((order = c.redis.lpop(c.toKey("station" + c.amount))) != null) {
                addMember(c, "packed", order);
              }
            })
        .verifyWith("route | route; pack:1; pack:2", t -> getMembers(t, "packed").size() == 2);
  }

  private static void addAcquirerBalance(Catalog catalog) {
    catalog
        .addFlow(
            "acquirerbalance",
            "Two payments choose the acquirer with less volume, and its totals stay exact")
        .inService(Service.BILLING)
        .showHash("volume")
        .onPost(
            "pay",
            c -> {
              String acquirer =
                  c.getField("volume", "north") <= c.getField("volume", "south")
                      ? "north"
                      : "south";
              c.simulateWork();
              chargeCard(c, c.amount);
              incrementField(c, "volume", acquirer, c.amount);
              putField(c, "payments", c.user, acquirer);
              return Reply.created("acquirer", acquirer);
            })
        .verifyWith(
            "pay:1300 | pay:2100",
            t -> sumFields(t, "volume") == 3400 && t.sumGateway("charges") == 3400);
  }

  private static void addIdleAgent(Catalog catalog) {
    catalog
        .addFlow("idleagent", "Two chats go to the longest idle agent, who serves both")
        .inService(Service.STOREFRONT)
        .onCommand(
            "create", c -> c.redis.zadd(c.toKey("agents"), Map.of("desk1", 1.0, "desk2", 2.0)))
        .showHash("chats")
        .onPost(
            "open",
            c -> {
              String agent = c.redis.zrange(c.toKey("agents"), 0, 0).get(0);
              c.simulateWork();
              putField(c, "chats", c.user, agent);
              c.redis.zadd(c.toKey("agents"), System.currentTimeMillis(), agent);
              return Reply.created("agent", agent);
            })
        .onCommand(
            "send",
            c -> {
              String agent = c.redis.hget(c.toKey("chats"), c.user);
              c.require(agent != null, 404, "no_chat");
              appendEntry(c, agent, c.user);
            })
        .verifyWith("open | open; send | send", t -> t.countOk("send") == 2);
  }

  private static void addWorkStealing(Catalog catalog) {
    catalog
        .addFlow(
            "workstealing", "Two balancers move more tasks than necessary, and no task is lost")
        .inService(Service.INVENTORY)
        .onCommand("create", c -> c.redis.rpush(c.toKey("busy"), "a", "b", "c", "d"))
        .onGet("busy", c -> Reply.page(getEntries(c, "busy")))
        .onGet("idle", c -> Reply.page(getEntries(c, "idle")))
        .onCommand(
            "balance",
            c -> {
              long surplus = (c.redis.llen(c.toKey("busy")) - c.redis.llen(c.toKey("idle"))) / 2;
              c.simulateWork();
              for (int index = 0; index < surplus; index++) {
                c.redis.rpoplpush(c.toKey("busy"), c.toKey("idle"));
              }
            })
        .onCommand(
            "work",
            c -> {
              for (String queue : List.of("busy", "idle")) {
                String task;
                while ((task = c.redis.lpop(c.toKey(queue))) != null) {
                  addMember(c, "done", task);
                }
              }
            })
        .verifyWith("balance | balance; work", t -> getMembers(t, "done").size() == 4);
  }

  private static void addSegmentRollover(Catalog catalog) {
    catalog
        .addFlow(
            "segmentrollover",
            "A log segment may exceed its target size, and readers concatenate all segments")
        .seedKey("head", 0)
        .onGet(
            "log",
            c -> {
              Document log = new Document();
              for (String segment : getMembers(c, "segments")) {
                log.set(segment, getEntries(c, segment));
              }
              return Reply.ok(log);
            })
        .onCommand(
            "append",
            c -> {
              long head = c.getLong("head");
              c.simulateWork();
              addMember(c, "segments", "segment" + head);
              if (appendEntry(c, "segment" + head, c.amount) >= 2) {
                compareAndSet(c, "head", head, head + 1);
              }
            })
        .verifyWith(
            "append:11; append:12 | append:13",
            t -> getEntries(t, "segment0").size() + getEntries(t, "segment1").size() == 3);
  }

  private static void addObservedRemove(Catalog catalog) {
    catalog
        .addFlow(
            "observedremove",
            "A wishlist removal deletes only the tags that it saw, so a concurrent addition survives")
        .inService(Service.STOREFRONT)
        .onCommand("create", c -> addMember(c, "tags", "initial"))
        .onGet("listed", c -> !getMembers(c, "tags").isEmpty())
        .onCommand(
            "add",
            c -> {
              Set<String> observed = getMembers(c, "tags");
              c.simulateWork();
              addMember(c, "tags", UUID.randomUUID().toString());
              observed.forEach(tag -> removeMember(c, "tags", tag));
            })
        .onPost(
            "remove",
            c -> {
              Set<String> observed = getMembers(c, "tags");
              c.simulateWork();
              observed.forEach(tag -> removeMember(c, "tags", tag));
              return Reply.ok("removed", !observed.isEmpty());
            })
        .verifyWith("add | add | remove; remove", t -> getMembers(t, "tags").isEmpty());
  }

  private static void addSiblingCarts(Catalog catalog) {
    catalog
        .addFlow(
            "siblingcarts", "Concurrent cart writes leave sibling versions, which checkout merges")
        .inService(Service.STOREFRONT)
        .onGet("cart", c -> Reply.page(mergeSiblings(getMembers(c, "versions"))))
        .onCommand(
            "add",
            c -> {
              Set<String> siblings = getMembers(c, "versions");
              Set<String> items = mergeSiblings(siblings);
              items.add("sku" + c.amount);
              String version = String.join(",", items);
              c.simulateWork();
              addMember(c, "versions", version);
              siblings.remove(version);
              siblings.forEach(sibling -> removeMember(c, "versions", sibling));
            })
        .inService(Service.BILLING)
        .onCommand(
            "pay",
            c -> callGatewayOnce(c, "charges", 600 * c.fetchDocument("cart").getLong("total")))
        .verifyWith("add:1; add:2 | add:3; pay", t -> t.sumGateway("charges") == 1800);
  }

  private static void addRegionalGossip(Catalog catalog) {
    catalog
        .addFlow(
            "regionalgossip",
            "Regional counters merge by maximum, and the next exchange delivers what a stale one missed")
        .onGet("total", c -> c.redis.zscore(c.toKey("remote"), "east"))
        .onCommand(
            "sell",
            c -> {
              double count = c.redis.zincrby(c.toKey("local"), c.amount, "east");
              c.simulateWork();
              c.redis.zadd(c.toKey("remote"), count, "east", ZAddParams.zAddParams().gt());
            })
        .inService(Service.INVENTORY)
        .onGet("exchanges", c -> Reply.page(getEntries(c, "exchanges")))
        .onCommand(
            "exchange",
            c -> {
              Double count = c.redis.zscore(c.toKey("local"), "east");
              c.simulateWork();
              if (count != null) {
                appendEntry(
                    c,
                    "exchanges",
                    c.redis.zadd(
                        c.toKey("remote"), count, "east", ZAddParams.zAddParams().gt().ch()));
              }
            })
        .verifyWith(
            "sell:2 | exchange+10 | sell:3+20",
            t -> t.redis.zscore(t.toKey("remote"), "east") == 5);
  }

  private static void addRecheckedMirror(Catalog catalog) {
    catalog
        .addFlow(
            "recheckedmirror",
            "A writer copies the price until the source is unchanged after its copy")
        .seedKey("price", 1000)
        .showKeys("price", "mirror", "copies")
        .onCommand(
            "reprice",
            c -> {
              c.setValue("price", c.amount);
              long copied;
              do {
                copied = c.getLong("price");
                c.simulateWork();
                c.setValue("mirror", copied);
                c.incrementBy("copies", 1);
              } while (c.getLong("price") != copied);
            })
        .inService(Service.BILLING)
        .onCommand(
            "buy",
            c -> {
              long price = c.getLong("mirror");
              c.require(price > 0, 404, "not_listed");
              chargeCard(c, price);
            })
        .verifyWith(
            "reprice:1200 | reprice:1400+20; buy",
            t -> t.sumGateway("charges") == t.getLong("price"));
  }

  private static void addOrphanUpload(Catalog catalog) {
    catalog
        .addFlow(
            "orphanupload",
            "The loser of an upload leaves an unreferenced file, which a sweep deletes")
        .showKeys("current")
        .onGet("usage", c -> c.redis.hlen(c.toKey("files")))
        .onPost(
            "upload",
            c -> {
              if (c.getString("current") == null) {
                String fileId = UUID.randomUUID().toString();
                putField(c, "files", fileId, "manual.pdf");
                c.simulateWork();
                c.redis.setnx(c.toKey("current"), fileId);
              }
              return Reply.ok("file", c.getString("current"));
            })
        .inService(Service.INVENTORY)
        .onPost(
            "sweep",
            c -> {
              String current = c.getString("current");
              c.require(current != null, "upload_pending");
              long deletedCount = 0;
              for (String fileId : c.redis.hkeys(c.toKey("files"))) {
                if (!fileId.equals(current) && deleteField(c, "files", fileId)) {
                  deletedCount++;
                }
              }
              return Reply.ok("deleted", deletedCount);
            })
        .verifyWith(
            "upload | upload; sweep",
            t -> getFields(t, "files").keySet().equals(Set.of(t.getString("current"))));
  }

  private static void addDanglingWatcher(Catalog catalog) {
    catalog
        .addFlow(
            "danglingwatcher",
            "A subscription to a deleted listing remains until the notifier discards it")
        .seedKey("listing", "active")
        .showKeys("listing")
        .onGet("notices", c -> Reply.page(getEntries(c, "notices")))
        .onCommand(
            "watch",
            c -> {
              c.require(hasValue(c, "listing", "active"), 404, "deleted");
              c.simulateWork();
              addMember(c, "watchers", c.user);
            })
        .onCommand(
            "delete",
            c -> {
              deleteKey(c, "listing");
              deleteKey(c, "watchers");
            })
        .inService(Service.STOREFRONT)
        .onCommand(
            "notify",
            c -> {
              if (hasValue(c, "listing", "active")) {
                getMembers(c, "watchers").forEach(watcher -> appendEntry(c, "notices", watcher));
              } else {
                deleteKey(c, "watchers");
              }
            })
        .verifyWith(
            "watch | delete+20; notify",
            t -> getMembers(t, "watchers").isEmpty() && getEntries(t, "notices").isEmpty());
  }

  private static void addSessionRemnant(Catalog catalog) {
    catalog
        .addFlow(
            "sessionremnant",
            "An activity write after logout leaves a hash without a principal, which authorizes nothing")
        .inService(Service.STOREFRONT)
        .onCommand("create", c -> putField(c, "session", "principal", c.id))
        .onGet("authenticated", c -> getFields(c, "session").containsKey("principal"))
        .onCommand(
            "browse",
            c -> {
              c.require(getFields(c, "session").containsKey("principal"), 401, "signed_out");
              c.simulateWork();
              putField(c, "session", "page", c.amount);
              c.redis.expire(c.toKey("session"), 1800);
            })
        .onCommand("logout", c -> deleteKey(c, "session"))
        .onCommand(
            "buy",
            c -> {
              c.require(getFields(c, "session").containsKey("principal"), 401, "signed_out");
              chargeCard(c, 1900);
            })
        .verifyWith("browse:12 | logout+20; buy", t -> t.sumGateway("charges") == 0);
  }

  private static void addSkippedBlock(Catalog catalog) {
    catalog
        .addFlow(
            "skippedblock",
            "Two refills allocate identifier blocks, and the spare block is used later")
        .onGet("free", c -> Reply.page(getEntries(c, "free")))
        .showHash("parcels")
        .onPost(
            "number",
            c -> {
              String number;
              while ((number = c.redis.lpop(c.toKey("free"))) == null) {
                c.simulateWork();
                long end = c.incrementBy("sequence", 3);
                c.redis.rpush(c.toKey("free"), "" + (end - 2), "" + (end - 1), "" + end);
              }
              putField(c, "parcels", number, c.user);
              return Reply.created("number", number);
            })
        .verifyWith("number | number; number", t -> t.countDistinct("number", "number") == 3);
  }

  private static void addSoftBackpressure(Catalog catalog) {
    catalog
        .addFlow(
            "softbackpressure",
            "A queue's advisory threshold selects inline or deferred rendering, and every receipt is rendered")
        .onGet("backlog", c -> Reply.page(getEntries(c, "backlog")))
        .onGet("rendered", c -> Reply.page(getMembers(c, "rendered")))
        .onPost(
            "submit",
            c -> {
              if (c.redis.llen(c.toKey("backlog")) >= 1) {
                addMember(c, "rendered", c.user);
                return Reply.ok("mode", "inline");
              }
              c.simulateWork();
              appendEntry(c, "backlog", c.user);
              return Reply.accepted("mode", "deferred");
            })
        .inService(Service.BILLING)
        .onCommand(
            "drain",
            c -> {
              String receipt;
              while ((receipt = c.redis.lpop(c.toKey("backlog"))) != null) {
                addMember(c, "rendered", receipt);
              }
            })
        .verifyWith("submit | submit; drain", t -> getMembers(t, "rendered").size() == 2);
  }

  private static void addAdOverdelivery(Catalog catalog) {
    catalog
        .addFlow(
            "adoverdelivery",
            "A campaign may serve an extra impression, and its invoice is capped at the budget")
        .inService(Service.STOREFRONT)
        .seedKey("impressions", 999)
        .showKeys("impressions")
        .onPost(
            "serve",
            c -> {
              if (c.getLong("impressions") >= 1000) {
                return Reply.ok("banner", "default");
              }
              c.simulateWork();
              c.incrementBy("impressions", 1);
              return Reply.ok("banner", "sponsored");
            })
        .inService(Service.BILLING)
        .onCommand(
            "invoice",
            c -> callGatewayOnce(c, "charges", 2 * Math.min(1000, c.getLong("impressions"))))
        .verifyWith("serve | serve; invoice", t -> t.sumGateway("charges") == 2000);
  }

  private static void addExcessEviction(Catalog catalog) {
    catalog
        .addFlow(
            "excesseviction",
            "Two evictions remove more cache entries than necessary, and a miss recomputes its entry")
        .onCommand(
            "create",
            c -> c.redis.zadd(c.toKey("rates"), Map.of("1", 300.0, "2", 600.0, "3", 900.0)))
        .onGet("size", c -> c.redis.zcard(c.toKey("rates")))
        .onCommand(
            "evict",
            c -> {
              if (c.redis.zcard(c.toKey("rates")) > 2) {
                c.simulateWork();
                c.redis.zpopmin(c.toKey("rates"));
              }
            })
        .onCommand(
            "ship",
            c -> {
              Double rate = c.redis.zscore(c.toKey("rates"), "" + c.amount);
              if (rate == null) {
                rate = 300.0 * c.amount;
                c.redis.zadd(c.toKey("rates"), rate, "" + c.amount);
              }
              chargeCard(c, rate.longValue());
            })
        .verifyWith("evict | evict; ship:2", t -> t.sumGateway("charges") == 600);
  }

  private static void addReorderBuffer(Catalog catalog) {
    catalog
        .addFlow(
            "reorderbuffer",
            "Events are buffered until their predecessors arrive, and are then applied in sequence")
        .onGet("applied", c -> Reply.page(getEntries(c, "applied")))
        .onGet("batches", c -> Reply.page(getEntries(c, "batches")))
        .showHash("buffer")
        .onCommand(
            "deliver",
            c -> {
              putField(c, "buffer", c.amount, "scan" + c.amount);
              c.simulateWork();
              c.runLocked(
                  100,
                  () -> {
                    long next = c.redis.llen(c.toKey("applied")) + 1;
                    int count = 0;
                    String event;
                    while ((event = c.redis.hget(c.toKey("buffer"), "" + next)) != null) {
                      appendEntry(c, "applied", event);
                      deleteField(c, "buffer", next++);
                      count++;
                    }
                    appendEntry(c, "batches", count);
                  });
            })
        .verifyWith(
            "deliver:2 | deliver:1+10 | deliver:3+20",
            t -> getEntries(t, "applied").equals(List.of("scan1", "scan2", "scan3")));
  }

  private static void addBreakerProbes(Catalog catalog) {
    catalog
        .addFlow(
            "breakerprobes",
            "Two requests both probe a half-open circuit and both record its recovery")
        .seedKey("circuit", "half_open")
        .showKeys("circuit")
        .onGet("transitions", c -> Reply.page(getEntries(c, "transitions")))
        .onCommand(
            "ship",
            c -> {
              if (hasValue(c, "circuit", "half_open")) {
                c.require(c.callService("health"), "carrier_down");
                c.simulateWork();
                c.setValue("circuit", "closed");
                appendEntry(c, "transitions", "probe_succeeded");
              }
              chargeCard(c, c.amount);
            })
        .inService(Service.INVENTORY)
        .onGet("health", c -> Reply.ok("status", "up"))
        .verifyWith(
            "ship:490 | ship:690",
            t -> t.sumGateway("charges") == 1180 && hasValue(t, "circuit", "closed"));
  }

  private static void addRedundantInvalidation(Catalog catalog) {
    catalog
        .addFlow(
            "redundantinvalidation",
            "Two equal imports both increment a cache generation, which costs one more miss")
        .seedKey("price", 700)
        .showKeys("price", "generation")
        .onCommand(
            "import",
            c -> {
              if (c.getLong("price") != c.amount) {
                c.simulateWork();
                c.setValue("price", c.amount);
                c.incrementBy("generation", 1);
              }
            })
        .inService(Service.BILLING)
        .onCommand(
            "buy",
            c ->
                chargeCard(
                    c,
                    Long.parseLong(
                        c.getCached(
                            "quote" + c.getLong("generation"), 3600, () -> c.getLong("price")))))
        .verifyWith("import:750 | import:750; buy", t -> t.sumGateway("charges") == 750);
  }

  private static Set<String> mergeSiblings(Set<String> siblings) {
    Set<String> items = new TreeSet<>();
    siblings.forEach(sibling -> items.addAll(List.of(sibling.split(","))));
    return items;
  }
}
