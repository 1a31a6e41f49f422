package shop.set6;

import static shop.Operations.callGatewayOnce;
import static shop.Operations.chargeCard;
import static shop.Operations.refundCard;
import static shop.Operations.requireStatus;
import static shop.Operations.sendAmount;
import static shop.Operations.sendPayout;
import static shop.Operations.updateRow;
import static shop.set6.RecordQueries.countKind;
import static shop.set6.RedisCommands.claimField;
import static shop.set6.RedisCommands.deleteField;
import static shop.set6.RedisCommands.deleteKey;
import static shop.set6.RedisCommands.getFields;
import static shop.set6.RedisCommands.incrementField;
import static shop.set6.RedisCommands.putField;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import shop.Catalog;
import shop.Document;
import shop.Reply;
import shop.Service;

/**
 * Correct convergent data, histories, load balancing and garbage collection on PostgreSQL, alone or
 * with Redis.
 */
final class SqlConvergenceFlows {
  private SqlConvergenceFlows() {}

  static void registerFlows(Catalog catalog) {
    addReviewerLoad(catalog);
    addTenantPlacement(catalog);
    addOpenBatches(catalog);
    addCounterRows(catalog);
    addSigningKeys(catalog);
    addUnlinkedProfile(catalog);
    addCheckoutRecount(catalog);
    addRatingReconciler(catalog);
    addLamportNotes(catalog);
    addRevisionBranches(catalog);
    addObservedStockLog(catalog);
    addIncidentGrouping(catalog);
    addCoalescedReindex(catalog);
    addDraftRetention(catalog);
    addStorageOverage(catalog);
    addWarmPool(catalog);
    addRewoundCheckpoint(catalog);
    addForwardedLocation(catalog);
    addArchiveOverlap(catalog);
  }

  private static void addReviewerLoad(Catalog catalog) {
    catalog
        .addFlow(
            "reviewerload",
            "Two returns go to the inspector with the fewest cases, and each is refunded once")
        .addRecordTable("cases")
        .onPost(
            "open",
            c -> {
              String desk =
                  countKind(c, "cases", "desk1") <= countKind(c, "cases", "desk2")
                      ? "desk1"
                      : "desk2";
              c.simulateWork();
              c.insertRecord("cases", desk, c.amount);
              return Reply.created("desk", desk);
            })
        .inService(Service.BILLING)
        .onCommand(
            "inspect",
            c -> {
              for (Document item :
                  c.queryDocuments(
                      "update @cases set kind = 'closed' where parent_id = :id and kind = ? returning amount",
                      "desk" + c.amount)) {
                refundCard(c, item.getLong("amount"));
              }
            })
        .verifyWith(
            "open:900 | open:1600; inspect:1; inspect:2", t -> t.sumGateway("refunds") == 2500);
  }

  private static void addTenantPlacement(Catalog catalog) {
    catalog
        .addFlow(
            "tenantplacement",
            "Two tenants are placed on the least loaded shard, and the directory routes both")
        .addEntity("shards", "first_load bigint default 4, second_load bigint default 4")
        .showHash("directory")
        .addRecordTable("documents")
        .onPost(
            "place",
            c -> {
              String shard =
                  c.selectLong("shards", "first_load - second_load") <= 0
                      ? "first_load"
                      : "second_load";
              c.simulateWork();
              c.require(claimField(c, "directory", c.user, shard), "already_placed");
              updateRow(c, "shards", shard + " = " + shard + " + 1");
              return Reply.created("shard", shard);
            })
        .onCommand(
            "store",
            c -> {
              String shard = c.redis.hget(c.toKey("directory"), c.user);
              c.require(shard != null, 404, "no_tenant");
              c.insertRecord("documents", shard, 1);
            })
        .verifyWith(
            "place | place; store | store",
            t ->
                t.selectLong("shards", "first_load + second_load") == 10
                    && t.countRows("documents") == 2);
  }

  private static void addOpenBatches(Catalog catalog) {
    catalog
        .addFlow(
            "openbatches",
            "Two requests each open a payout batch, and settlement pays every open batch")
        .inService(Service.BILLING)
        .addChildTable("batches", "total bigint, status text default 'open'")
        .showRows("select * from @batches where parent_id = :id order by id")
        .onCommand(
            "add",
            c -> {
              if (c.update(
                      "update @batches set total = total + :amount where status = 'open' and id = (select min(id) from @batches where parent_id = :id and status = 'open')")
                  == 0) {
                c.simulateWork();
                c.update("insert into @batches (parent_id, total) values (:id, :amount)");
              }
            })
        .onCommand(
            "settle",
            c -> {
              for (Document batch :
                  c.queryDocuments(
                      "update @batches set status = 'paid' where parent_id = :id and status = 'open' returning total")) {
                sendPayout(c, batch.getLong("total"));
              }
            })
        .verifyWith("add:1200 | add:1900; settle", t -> t.sumGateway("payouts") == 3100);
  }

  private static void addCounterRows(Catalog catalog) {
    catalog
        .addFlow(
            "counterrows",
            "Two first sales each insert a counter row, and every reader sums the rows")
        .addChildTable("counters", "units bigint")
        .onGet(
            "sold",
            c ->
                Reply.ok(
                    "units",
                    c.queryLong(
                        "select coalesce(sum(units), 0) from @counters where parent_id = :id")))
        .onTransaction(
            "sell",
            c -> {
              long rowId =
                  c.queryLong(
                      "select id from @counters where parent_id = :id limit 1 for update skip locked");
              c.simulateWork();
              if (rowId == 0) {
                c.update("insert into @counters (parent_id, units) values (:id, :amount)");
              } else {
                c.update("update @counters set units = units + :amount where id = ?", rowId);
              }
              return Reply.ok("units", c.amount);
            })
        .inService(Service.BILLING)
        .onCommand(
            "royalty",
            c -> callGatewayOnce(c, "payouts", 90 * c.fetchDocument("sold").getLong("units")))
        .verifyWith("sell:2 | sell:3; royalty", t -> t.sumGateway("payouts") == 450);
  }

  private static void addSigningKeys(Catalog catalog) {
    catalog
        .addFlow(
            "signingkeys",
            "Two instances each create a signing key, and verification accepts every published key")
        .inService(Service.STOREFRONT)
        .addRecordTable("keys")
        .onCommand(
            "login",
            c -> {
              String keyId =
                  c.queryString(
                      "select id from @keys where parent_id = :id order by created_at desc limit 1");
              if (keyId == null) {
                c.simulateWork();
                keyId = c.insertRecord("keys", "active", 256);
              }
              putField(c, "tokens", c.user, keyId);
            })
        .inService(Service.ORDERS)
        .onCommand(
            "buy",
            c -> {
              String keyId = c.redis.hget(c.toKey("tokens"), c.user);
              c.require(
                  keyId != null
                      && c.queryLong(
                              "select count(*) from @keys where id = ?", UUID.fromString(keyId))
                          == 1,
                  401,
                  "unknown_key");
              chargeCard(c, 1100);
            })
        .verifyWith("login | login; buy | buy", t -> t.sumGateway("charges") == 2200);
  }

  private static void addUnlinkedProfile(Catalog catalog) {
    catalog
        .addFlow(
            "unlinkedprofile",
            "A billing profile that loses its link stays unreferenced until a job deletes it")
        .inService(Service.BILLING)
        .addEntity("customers", "profile_id uuid")
        .addRecordTable("profiles")
        .onCommand(
            "deposit",
            c -> {
              if (c.selectRow("customers").get("profile_id") == null) {
                UUID profileId = UUID.fromString(c.insertRecord("profiles", "wallet", 0));
                c.simulateWork();
                c.update(
                    "update @customers set profile_id = ? where id = :id and profile_id is null",
                    profileId);
              }
              chargeCard(c, c.amount);
              c.update(
                  "update @profiles set amount = amount + :amount where id = (select profile_id from @customers where id = :id)");
            })
        .addJob(
            c ->
                c.update(
                    "delete from @profiles p using @customers o where o.id = p.parent_id and o.profile_id <> p.id"))
        .verifyWith(
            "deposit:600 | deposit:900",
            t ->
                t.countRows("profiles") == 1
                    && t.sumRecords("profiles") == t.sumGateway("charges"));
  }

  private static void addCheckoutRecount(Catalog catalog) {
    catalog
        .addFlow(
            "checkoutrecount",
            "A stale cart summary is repaired by every page view, and checkout sums the lines")
        .addRecordTable("lines")
        .seedTable("carts", "total bigint default 0")
        .onCommand(
            "add",
            c -> {
              c.insertRecord("lines", "item", c.amount);
              long total = c.sumRecords("lines");
              Thread.sleep(c.amount / 10);
              updateRow(c, "carts", "total = ?", total);
            })
        .onGet(
            "cart",
            c -> {
              long total = c.sumRecords("lines");
              if (total != c.selectLong("carts", "total")) {
                updateRow(c, "carts", "total = ?", total);
                c.incrementBy("repairs", 1);
              }
              return Reply.ok("total", total);
            })
        .showKeys("repairs")
        .inService(Service.BILLING)
        .onCommand(
            "pay", c -> callGatewayOnce(c, "charges", c.fetchDocument("cart").getLong("total")))
        .verifyWith("add:1500 | add:200+30; pay", t -> t.sumGateway("charges") == 1700);
  }

  private static void addRatingReconciler(Catalog catalog) {
    catalog
        .addFlow(
            "ratingreconciler",
            "A job recomputes a displayed review count that concurrent reviews left too low")
        .inService(Service.STOREFRONT)
        .addEntity("products", "review_count bigint default 0")
        .addRecordTable("reviews")
        .onTransaction(
            "review",
            c -> {
              c.insertRecord("reviews", "stars", c.amount);
              long count = c.countRows("reviews");
              c.simulateWork();
              updateRow(c, "products", "review_count = ?", count);
              return Reply.created("stars", c.amount);
            })
        .addBatchJob(
            "select id from @products p where review_count <> (select count(*) from @reviews r where r.parent_id = p.id)",
            c -> updateRow(c, "products", "review_count = ?", c.countRows("reviews")))
        .verifyWith("review:4 | review:5", t -> t.selectLong("products", "review_count") == 2);
  }

  private static void addLamportNotes(Catalog catalog) {
    catalog
        .addFlow(
            "lamportnotes", "Two notes get the same logical clock, and the author breaks the tie")
        .addRecordTable("notes")
        .showQuery(
            "thread",
            "select actor, amount as clock from @notes where parent_id = :id order by amount, actor")
        .onPost(
            "post",
            c -> {
              long clock =
                  c.queryLong(
                      "select coalesce(max(amount), 0) + 1 from @notes where parent_id = :id");
              c.simulateWork();
              return Reply.created("id", c.insertRecord("notes", "note", clock), "clock", clock);
            })
        .verifyWith(
            "post | post; post",
            t ->
                t.countRows("notes") == 3
                    && t.queryLong(
                            "select count(distinct (amount, actor)) from @notes where parent_id = :id")
                        == 3);
  }

  private static void addRevisionBranches(Catalog catalog) {
    catalog
        .addFlow(
            "revisionbranches",
            "Two edits share a parent revision, and the quote applies the changes of every branch")
        .addChildTable("revisions", "base_id bigint, surcharge bigint")
        .showRows("select * from @revisions where parent_id = :id order by id")
        .onPost(
            "edit",
            c -> {
              long baseId = c.queryLong("select max(id) from @revisions where parent_id = :id");
              c.simulateWork();
              c.update(
                  "insert into @revisions (parent_id, base_id, surcharge) values (:id, ?, :amount)",
                  baseId);
              return Reply.created("base", baseId);
            })
        .inService(Service.BILLING)
        .onCommand(
            "accept",
            c ->
                callGatewayOnce(
                    c,
                    "charges",
                    c.queryLong("select sum(surcharge) from @revisions where parent_id = :id")))
        .verifyWith("edit:3000; edit:250 | edit:400; accept", t -> t.sumGateway("charges") == 3650);
  }

  private static void addObservedStockLog(Catalog catalog) {
    catalog
        .addFlow(
            "observedstocklog",
            "A pick log records the stock that each picker saw, while the deduction is atomic")
        .inService(Service.INVENTORY)
        .addEntity("bins", "units bigint default 30")
        .addChildTable("picks", "seen bigint, taken bigint")
        .showRows("select * from @picks where parent_id = :id order by id")
        .onTransaction(
            "pick",
            c -> {
              long seen = c.selectLong("bins", "units");
              c.simulateWork();
              c.require(
                  c.update(
                          "update @bins set units = units - :amount where id = :id and units >= :amount")
                      == 1,
                  "insufficient_stock");
              c.update(
                  "insert into @picks (parent_id, seen, taken) values (:id, ?, :amount)", seen);
              return Reply.ok("taken", c.amount);
            })
        .verifyWith("pick:4 | pick:7; pick:20", t -> t.selectLong("bins", "units") == 19);
  }

  private static void addIncidentGrouping(Catalog catalog) {
    catalog
        .addFlow(
            "incidentgrouping",
            "Two monitors each open an alert, and paging groups alerts by fingerprint")
        .addRecordTable("alerts")
        .addRecordTable("pages", "unique (parent_id, kind)")
        .onCommand(
            "raise",
            c -> {
              if (countKind(c, "alerts", "carrier_down") == 0) {
                c.simulateWork();
                c.insertRecord("alerts", "carrier_down", 1);
              }
            })
        .inService(Service.STOREFRONT)
        .onCommand(
            "notify",
            c -> {
              for (Document alert :
                  c.queryDocuments("select kind from @alerts where parent_id = :id")) {
                c.insertRecord("pages", alert.getString("kind"), 1);
              }
            })
        .verifyWith("raise | raise; notify", t -> t.countRows("pages") == 1);
  }

  private static void addCoalescedReindex(Catalog catalog) {
    catalog
        .addFlow(
            "coalescedreindex",
            "Two edits both queue a reindex task, and each task copies the current row")
        .addEntity("products", "stock bigint default 10")
        .addRecordTable("tasks")
        .showKeys("indexed")
        .onCommand(
            "receive",
            c -> {
              updateRow(c, "products", "stock = stock + :amount");
              if (countKind(c, "tasks", "queued") == 0) {
                c.simulateWork();
                c.insertRecord("tasks", "queued", 1);
              }
            })
        .inService(Service.STOREFRONT)
        .addBatchJob(
            "select distinct parent_id as id from @tasks where kind = 'queued'",
            c -> {
              c.update("update @tasks set kind = 'taken' where parent_id = :id");
              c.setValue("indexed", c.selectLong("products", "stock"));
            })
        .verifyWith("receive:3 | receive:5", t -> t.getLong("indexed") == 18);
  }

  private static void addDraftRetention(Catalog catalog) {
    catalog
        .addFlow(
            "draftretention",
            "Concurrent saves retain one draft more than the minimum, and the next save prunes it")
        .addChildTable("drafts", "body bigint")
        .showRows("select body from @drafts where parent_id = :id order by id desc")
        .onTransaction(
            "save",
            c -> {
              c.update("insert into @drafts (parent_id, body) values (:id, :amount)");
              long oldestId =
                  c.queryLong(
                      "select id from @drafts where parent_id = :id order by id desc offset 1 limit 1");
              c.simulateWork();
              return Reply.created(
                  "pruned",
                  c.update("delete from @drafts where parent_id = :id and id < ?", oldestId));
            })
        .verifyWith("save:1; save:2 | save:3; save:4", t -> t.countRows("drafts") == 2);
  }

  private static void addStorageOverage(Catalog catalog) {
    catalog
        .addFlow(
            "storageoverage",
            "Uploads may pass an advisory quota without its warning, and the invoice bills the exact usage")
        .addRecordTable("files")
        .onPost(
            "upload",
            c -> {
              boolean warning = c.sumRecords("files") + c.amount > 100;
              c.simulateWork();
              c.insertRecord("files", "image", c.amount);
              return Reply.created("overageExpected", warning);
            })
        .onGet("usage", c -> Reply.ok("overage", Math.max(0, c.sumRecords("files") - 100)))
        .inService(Service.BILLING)
        .onCommand(
            "invoice",
            c -> callGatewayOnce(c, "charges", 10 * c.fetchDocument("usage").getLong("overage")))
        .verifyWith("upload:70 | upload:60; invoice", t -> t.sumGateway("charges") == 300);
  }

  private static void addWarmPool(Catalog catalog) {
    catalog
        .addFlow(
            "warmpool",
            "Two refills exceed a pool's minimum size, and each spare entry is claimed once")
        .inService(Service.INVENTORY)
        .addRecordTable("renderers")
        .onCommand(
            "refill",
            c -> {
              if (countKind(c, "renderers", "idle") < 1) {
                c.simulateWork();
                c.insertRecord("renderers", "idle", 1);
              }
            })
        .onPost(
            "claim",
            c -> {
              String rendererId =
                  c.queryString(
                      "update @renderers set kind = 'busy', actor = :user where id = (select id from @renderers where parent_id = :id and kind = 'idle' limit 1 for update skip locked) returning id");
              return Reply.ok(
                  "renderer",
                  rendererId == null ? c.insertRecord("renderers", "busy", 1) : rendererId);
            })
        .verifyWith(
            "refill | refill; claim | claim",
            t -> t.countDistinct("claim", "renderer") == 2 && t.countRows("renderers") == 2);
  }

  private static void addRewoundCheckpoint(Catalog catalog) {
    catalog
        .addFlow(
            "rewoundcheckpoint",
            "A slow relay rewinds its checkpoint, and the receiver ignores the redelivered events")
        .addEntity("relays", "checkpoint bigint default 0")
        .addRecordTable("events")
        .showHash("received")
        .onTransaction(
            "emit",
            c -> {
              c.lockRow("relays");
              return c.insertRecord("events", "commission", c.countRows("events") + 1);
            })
        .onCommand(
            "relay",
            c -> {
              List<Document> events =
                  c.queryDocuments(
                      "select amount from @events where parent_id = :id and amount > ? order by amount limit :amount",
                      c.selectLong("relays", "checkpoint"));
              for (Document event : events) {
                sendAmount(c, "receive", event.getLong("amount"));
                Thread.sleep(c.amount == 1 ? 200 : 1);
                updateRow(c, "relays", "checkpoint = ?", event.getLong("amount"));
              }
            })
        .inService(Service.BILLING)
        .onCommand(
            "receive",
            c -> {
              c.callGateway("payouts", 275, c.toKey("event" + c.amount));
              incrementField(c, "received", c.amount, 1);
            })
        .verifyWith(
            "emit; emit; relay:1 | relay:5+20; relay:5",
            t -> t.sumGateway("payouts") == 550 && t.selectLong("relays", "checkpoint") == 2);
  }

  private static void addForwardedLocation(Catalog catalog) {
    catalog
        .addFlow(
            "forwardedlocation",
            "A stale location cache names the old depot, and collection falls back to SQL")
        .inService(Service.INVENTORY)
        .addEntity("parcels", "depot bigint default 1, status text default 'stored'")
        .showKeys("redirects")
        .onCommand(
            "prefetch", c -> c.getCached("depot", 86400, () -> c.selectLong("parcels", "depot")))
        .onCommand(
            "move",
            c -> {
              updateRow(c, "parcels", "depot = :amount");
              deleteKey(c, "depot");
            })
        .onPost(
            "collect",
            c -> {
              long depot = c.getLong("depot");
              while (c.update(
                      "update @parcels set status = 'collected' where id = :id and depot = ? and status = 'stored'",
                      depot)
                  == 0) {
                requireStatus(c, "parcels", "stored");
                depot = c.selectLong("parcels", "depot");
                c.setValue("depot", depot);
                c.incrementBy("redirects", 1);
              }
              sendPayout(c, 100 * depot);
              return Reply.ok("depot", depot);
            })
        .verifyWith("prefetch | move:4+20; collect", t -> t.sumGateway("payouts") == 400);
  }

  private static void addArchiveOverlap(Catalog catalog) {
    catalog
        .addFlow(
            "archiveoverlap",
            "A reader sees an order in both tiers during archiving and merges the copies by id")
        .onCommand("create", c -> putField(c, "recent", "order1", 2300))
        .addRecordTable("archive", "unique (parent_id, kind)")
        .onCommand(
            "migrate",
            c -> {
              for (var order : getFields(c, "recent").entrySet()) {
                c.insertRecord("archive", order.getKey(), Long.parseLong(order.getValue()));
                c.simulateWork();
                deleteField(c, "recent", order.getKey());
              }
            })
        .inService(Service.BILLING)
        .onPost(
            "rebate",
            c -> {
              Map<String, String> orders = getFields(c, "recent");
              int recentCount = orders.size();
              List<Document> archived =
                  c.queryDocuments("select kind, amount from @archive where parent_id = :id");
              archived.forEach(
                  order -> orders.put(order.getString("kind"), order.getString("amount")));
              long rebate = orders.values().stream().mapToLong(Long::parseLong).sum() / 10;
              callGatewayOnce(c, "payouts", rebate);
              return Reply.ok("rebate", rebate, "scanned", recentCount + archived.size());
            })
        .verifyWith("migrate | rebate+25", t -> t.sumGateway("payouts") == 230);
  }
}
