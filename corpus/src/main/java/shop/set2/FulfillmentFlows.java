package shop.set2;

import java.util.UUID;
import redis.clients.jedis.args.ListDirection;
import shop.Catalog;
import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Correct stock keeping, work queues and shipping. */
final class FulfillmentFlows {
  private FulfillmentFlows() {}

  static void registerFlows(Catalog catalog) {
    addAllocation(catalog);
    addSneakerDrop(catalog);
    addLuaStock(catalog);
    addPickTasks(catalog);
    addBinTransfer(catalog);
    addTracking(catalog);
    addDockBooking(catalog);
    addPostage(catalog);
    addManifest(catalog);
    addHoldExpiry(catalog);
    addStockMirror(catalog);
    addGoodsReceipt(catalog);
    addSerialPool(catalog);
    addReorder(catalog);
    addStockEvents(catalog);
    addPackingBarrier(catalog);
    addPrintQueue(catalog);
    addColdChain(catalog);
    addCarrierRotation(catalog);
    addCycleCount(catalog);
  }

  private static void addAllocation(Catalog catalog) {
    catalog
        .addFlow("allocation", "A stale precheck precedes a guarded decrement")
        .addEntity("stock", "units bigint default 5")
        .addRecordTable("allocations")
        .onTransaction(
            "allocate",
            c -> {
              c.require(
                  c.selectRow("stock").getLong("units") >= c.amount, 422, "insufficient_stock");
              c.simulateWork();
              var stock =
                  c.queryDocument(
                      "update @stock set units = units - :amount, updated_at = now() where id = :id and units >= :amount returning units");
              c.require(!stock.isEmpty(), "stock_changed");
              return Reply.created(
                  stock.set("allocationId", c.insertRecord("allocations", "order", c.amount)));
            })
        .verifyWith(
            "allocate:3|allocate:4|stock",
            t ->
                t.countRows("allocations") == 1
                    && t.selectRow("stock").getLong("units") + t.sumRecords("allocations") == 5);
  }

  private static void addSneakerDrop(Catalog catalog) {
    catalog
        .addFlow("sneakerdrop", "A negative decrement is compensated")
        .onPost("create", c -> Reply.created("units", c.incrementBy("units", 2)))
        .addRecordTable("orders")
        .onPost(
            "buy",
            c -> {
              if (c.incrementBy("units", -1) < 0) {
                c.simulateWork();
                c.incrementBy("units", 1);
                throw new Context.RejectedException(410, "sold_out");
              }
              return Reply.created("orderId", c.insertRecord("orders", "drop", 1));
            })
        .onGet("page", c -> Reply.ok("remaining", Math.max(0, c.getLong("units"))))
        .verifyWith(
            "buy|buy|buy|buy|page+20", t -> t.countRows("orders") == 2 && t.getLong("units") == 0);
  }

  private static void addLuaStock(Catalog catalog) {
    catalog
        .addFlow("luastock", "A script edits a JSON stock document atomically")
        .addDocument("stock", "available", 5, "reserved", 0)
        .onPost(
            "reserve",
            c -> {
              long remaining =
                  c.evalScript(
                      "local stock = cjson.decode(redis.call('get', KEYS[1])) local units = tonumber(ARGV[1]) if stock.available < units then return -1 end stock.available = stock.available - units stock.reserved = stock.reserved + units redis.call('set', KEYS[1], cjson.encode(stock)) return stock.available",
                      "stock",
                      c.amount);
              c.require(remaining >= 0, 422, "insufficient_stock");
              return Reply.created(
                  "reservationId", UUID.randomUUID().toString(), "remaining", remaining);
            })
        .verifyWith(
            "reserve:2|reserve:2|reserve:2",
            t -> t.countOk("reserve") == 2 && t.loadDocument("stock").getLong("reserved") == 4);
  }

  private static void addPickTasks(Catalog catalog) {
    catalog
        .addFlow("picktasks", "Pickers claim tasks with SKIP LOCKED")
        .addRecordTable("tasks")
        .onPost("add", c -> Reply.created("taskId", c.insertRecord("tasks", "open", c.amount)))
        .onTransaction(
            "claim",
            c -> {
              var task =
                  c.queryDocument(
                      "select id, amount from @tasks where parent_id = :id and kind = 'open' order by created_at limit 1 for update skip locked");
              c.require(!task.isEmpty(), 404, "no_task");
              c.simulateWork();
              c.update(
                  "update @tasks set kind = 'claimed', actor = :user where id = ?::uuid",
                  task.getString("id"));
              return Reply.ok(task);
            })
        .verifyWith(
            "add:1;add:2;claim|claim|claim",
            t -> t.countOk("claim") == 2 && t.countDistinct("claim", "id") == 2);
  }

  private static void addBinTransfer(Catalog catalog) {
    catalog
        .addFlow("bintransfer", "A row lock protects absolute quantities in two bins")
        .addEntity("bins", "front bigint default 10, reserve bigint default 30")
        .addRecordTable("movements")
        .onTransaction(
            "move",
            c -> {
              var bins = c.lockRow("bins");
              c.require(bins.getLong("reserve") >= c.amount, 422, "reserve_empty");
              c.simulateWork();
              c.update(
                  "update @bins set front = ?, reserve = ?, updated_at = now() where id = :id",
                  bins.getLong("front") + c.amount,
                  bins.getLong("reserve") - c.amount);
              return Reply.created(
                  "movementId", c.insertRecord("movements", "replenish", c.amount), "before", bins);
            })
        .verifyWith(
            "move:5|move:7|bins",
            t ->
                t.selectRow("bins").getLong("front") == 22
                    && t.selectRow("bins").getLong("reserve") == 18);
  }

  private static void addTracking(Catalog catalog) {
    catalog
        .addFlow("tracking", "Carrier events only advance the parcel's stage")
        .addEntity("parcel", "stage bigint default 0")
        .addRecordTable("scans")
        .onPost(
            "scan",
            c -> {
              c.insertRecord("scans", "carrier", c.amount);
              c.simulateWork();
              return Reply.accepted(
                  "applied",
                  c.update(
                          "update @parcel set stage = :amount, updated_at = now() where id = :id and stage < :amount")
                      == 1);
            })
        .verifyWith(
            "scan:3|scan:2|scan:1|parcel",
            t -> t.selectRow("parcel").getLong("stage") == 3 && t.countRows("scans") == 3);
  }

  private static void addDockBooking(Catalog catalog) {
    catalog
        .addFlow("dockbooking", "An exclusion constraint rejects overlapping dock bookings")
        .addRecordTable(
            "bookings",
            "exclude using gist (int8range(parent_id * 100 + amount, parent_id * 100 + "
                + "amount + 2) with &&)")
        .onPost(
            "book",
            c -> {
              c.require(
                  c.queryLong(
                          "select count(*) from @bookings where parent_id = :id and abs(amount - :amount) < 2")
                      == 0,
                  "slot_taken");
              c.simulateWork();
              var booking =
                  c.queryDocument(
                      "insert into @bookings (parent_id, actor, amount) values (:id, :user, :amount) on conflict do nothing returning id, created_at");
              c.require(!booking.isEmpty(), "slot_taken");
              return Reply.created(booking);
            })
        .verifyWith("book:9|book:10", t -> t.countRows("bookings") == 1);
  }

  private static void addPostage(Catalog catalog) {
    catalog
        .addFlow("postage", "A status claim precedes the purchase of a label")
        .addEntity("shipment", "status text default 'packed', tracking uuid")
        .onPost(
            "purchase",
            c -> {
              if (!c.compareAndSetStatus("shipment", "packed", "purchasing")) {
                return Reply.accepted(c.selectRow("shipment"));
              }
              c.callGateway("charges", 450, null);
              c.simulateWork();
              return Reply.created(
                  c.queryDocument(
                      "update @shipment set status = 'labelled', tracking = ?, updated_at = now() where id = :id returning *",
                      UUID.randomUUID()));
            })
        .verifyWith(
            "purchase|purchase|shipment",
            t -> t.sumGateway("charges") == 450 && t.selectRow("shipment").hasStatus("labelled"));
  }

  private static void addManifest(Catalog catalog) {
    catalog
        .addFlow("manifest", "A Redis lock protects a truck's JSON manifest")
        .addDocument("manifest", "weight", 0)
        .onPost(
            "load",
            c -> {
              var parcelId = UUID.randomUUID().toString();
              c.runLocked(
                  50,
                  () -> {
                    var manifest = c.loadDocument("manifest");
                    c.require(manifest.getLong("weight") + c.amount <= 100, 422, "overweight");
                    c.simulateWork();
                    c.saveDocument(
                        "manifest",
                        manifest
                            .incrementField("weight", c.amount)
                            .appendElement("parcels", parcelId));
                  });
              return Reply.created("parcelId", parcelId);
            })
        .verifyWith(
            "load:40|load:40|load:40",
            t ->
                t.countOk("load") == 2
                    && t.loadDocument("manifest").getList("parcels").size() == 2);
  }

  private static void addHoldExpiry(Catalog catalog) {
    catalog
        .addFlow("holdexpiry", "Confirmation and the expiry job compete for one status transition")
        .addEntity("hold", "status text default 'new', released bigint default 0")
        .addRecordTable("shipments")
        .onPost("start", c -> Reply.ok("held", c.compareAndSetStatus("hold", "new", "held")))
        .onTransaction(
            "confirm",
            c -> {
              c.require(c.compareAndSetStatus("hold", "held", "confirmed"), 410, "hold_expired");
              c.simulateWork();
              return Reply.created("shipmentId", c.insertRecord("shipments", "standard", 1));
            })
        .addBatchJob(
            "select id from @hold where status = 'held'",
            c -> {
              c.simulateWork();
              c.update(
                  "update @hold set status = 'expired', released = released + 1, updated_at = now() where id = :id and status = 'held'");
            })
        .verifyWith(
            "start;confirm+280|confirm+320",
            t -> t.selectRow("hold").getLong("released") + t.countRows("shipments") == 1);
  }

  private static void addStockMirror(Catalog catalog) {
    catalog
        .addFlow("stockmirror", "A reconciler repairs a display copy of the stock")
        .addEntity("stock", "units bigint default 50")
        .showDocument("mirror")
        .onPost(
            "receive",
            c -> {
              var stock =
                  c.queryDocument(
                      "update @stock set units = units + :amount, updated_at = now() where id = :id returning units");
              if (c.amount > 10) {
                c.simulateWork();
              }
              return Reply.ok(c.saveDocument("mirror", stock));
            })
        .addBatchJob(
            "select id from @stock where updated_at > now() - interval '30 seconds'",
            c -> {
              long units = c.selectRow("stock").getLong("units");
              if (c.loadDocument("mirror").getLong("units") != units) {
                c.saveDocument("mirror", Document.of("units", units));
              }
            })
        .verifyWith(
            "receive:20|receive:5+20|mirror", t -> t.loadDocument("mirror").getLong("units") == 75);
  }

  private static void addGoodsReceipt(Catalog catalog) {
    catalog
        .addFlow("goodsreceipt", "A consumer deduplicates delivery notes in its transaction")
        .addEntity("stock", "units bigint default 0")
        .addRecordTable("notes", "unique (parent_id, amount)")
        .onPost(
            "deliver",
            c -> {
              c.enqueueMessage();
              return Reply.accepted("status", "queued");
            })
        .addConsumer(
            c ->
                c.runTransaction(
                    () -> {
                      if (c.update(
                              "insert into @notes (parent_id, amount) values (:id, :amount) on conflict do nothing")
                          == 1) {
                        c.update(
                            "update @stock set units = units + :amount, updated_at = now() where id = :id");
                      }
                    }))
        .verifyWith(
            "deliver:12|deliver:12|deliver:5", t -> t.selectRow("stock").getLong("units") == 17);
  }

  private static void addSerialPool(Catalog catalog) {
    catalog
        .addFlow("serialpool", "SPOP assigns distinct serial numbers")
        .onPost(
            "create",
            c ->
                Reply.created("count", c.redis.sadd(c.toKey("free"), "SN-A" + c.id, "SN-B" + c.id)))
        .addRecordTable("units")
        .onPost(
            "assign",
            c -> {
              var serial = c.redis.spop(c.toKey("free"));
              c.require(serial != null, 410, "pool_empty");
              c.simulateWork();
              return Reply.created("unitId", c.insertRecord("units", serial, 1), "serial", serial);
            })
        .onGet("pool", c -> Reply.ok("free", c.redis.scard(c.toKey("free"))))
        .verifyWith(
            "assign|assign|assign",
            t -> t.countRows("units") == 2 && t.countDistinct("assign", "serial") == 2);
  }

  private static void addReorder(Catalog catalog) {
    catalog
        .addFlow("reorder", "Only the sale that crosses the threshold creates a purchase order")
        .addEntity("stock", "units bigint default 12")
        .addRecordTable("purchases")
        .onTransaction(
            "sell",
            c -> {
              long units =
                  c.queryLong(
                      "update @stock set units = units - :amount, updated_at = now() where id = :id returning units");
              c.simulateWork();
              if (units < 10 && units + c.amount >= 10) {
                c.insertRecord("purchases", "automatic", 50 - units);
              }
              return Reply.ok("remaining", units);
            })
        .verifyWith(
            "sell:2|sell:3|sell:4",
            t -> t.countRows("purchases") == 1 && t.selectRow("stock").getLong("units") == 3);
  }

  private static void addStockEvents(Catalog catalog) {
    catalog
        .addFlow("stockevents", "An event stream retries when its next version is taken")
        .addRecordTable("events", "unique (parent_id, kind)")
        .onPost(
            "adjust",
            c -> {
              while (true) {
                long version = c.countRows("events") + 1;
                c.simulateWork();
                var eventId = c.insertRecord("events", "v" + version, c.amount);
                if (eventId != null) {
                  return Reply.created("eventId", eventId, "version", version);
                }
              }
            })
        .onGet("level", c -> Reply.ok("units", c.sumRecords("events")))
        .verifyWith(
            "adjust:4|adjust:6|level",
            t -> t.sumRecords("events") == 10 && t.countDistinct("adjust", "version") == 2);
  }

  private static void addPackingBarrier(Catalog catalog) {
    catalog
        .addFlow("packingbarrier", "The last packed parcel dispatches the order")
        .addEntity("shipment", "unpacked bigint default 3")
        .addRecordTable("dispatches")
        .onPost(
            "pack",
            c -> {
              long unpacked =
                  c.queryLong(
                      "update @shipment set unpacked = unpacked - 1, updated_at = now() where id = :id returning unpacked");
              return unpacked == 0
                  ? Reply.created(c.fetchDocument("dispatch"))
                  : Reply.accepted("unpacked", unpacked);
            })
        .inService(Service.ORDERS)
        .onPost(
            "dispatch",
            c -> Reply.created("dispatchId", c.insertRecord("dispatches", "complete", 3)))
        .verifyWith("pack|pack|pack", t -> t.countRows("dispatches") == 1);
  }

  private static void addPrintQueue(Catalog catalog) {
    catalog
        .addFlow("printqueue", "Printers move jobs to a processing list and acknowledge them")
        .addRecordTable("printed")
        .onPost(
            "submit",
            c ->
                Reply.accepted(
                    "position",
                    c.redis.lpush(
                        c.toKey("waiting"),
                        Document.of("jobId", UUID.randomUUID().toString(), "pages", c.amount)
                            .toJson())))
        .onPost(
            "poll",
            c -> {
              var message =
                  c.redis.lmove(
                      c.toKey("waiting"),
                      c.toKey("processing"),
                      ListDirection.RIGHT,
                      ListDirection.LEFT);
              c.require(message != null, 404, "queue_empty");
              var job = Document.parseJson(message);
              c.simulateWork();
              c.insertRecord("printed", job.getString("jobId"), job.getLong("pages"));
              c.redis.lrem(c.toKey("processing"), 1, message);
              return Reply.ok(job);
            })
        .onGet(
            "backlog",
            c ->
                Reply.ok(
                    "waiting",
                    c.redis.llen(c.toKey("waiting")),
                    "processing",
                    c.redis.llen(c.toKey("processing"))))
        .verifyWith(
            "submit:2|submit:3;poll|poll|poll|backlog",
            t -> t.sumRecords("printed") == 5 && t.redis.llen(t.toKey("processing")) == 0);
  }

  private static void addColdChain(Catalog catalog) {
    catalog
        .addFlow("coldchain", "One upsert maintains sensor extremes")
        .addTable("readings", "minimum bigint, maximum bigint, samples bigint, last_sensor text")
        .showQuery("dashboard", "select * from @readings where id = :id")
        .onPost(
            "report",
            c ->
                Reply.accepted(
                    c.queryDocument(
                        "insert into @readings values (:id, :amount, :amount, 1, :user) on conflict (id) do update set minimum = least(@readings.minimum, :amount), maximum = greatest(@readings.maximum, :amount), samples = @readings.samples + 1, last_sensor = :user returning samples")))
        .verifyWith(
            "report:2|report:8|report:5",
            t ->
                t.selectRow("readings").getLong("minimum") == 2
                    && t.selectRow("readings").getLong("maximum") == 8);
  }

  private static void addCarrierRotation(Catalog catalog) {
    catalog
        .addFlow("carrierrotation", "An atomic counter distributes parcels between carriers")
        .addRecordTable("parcels")
        .onPost(
            "route",
            c -> {
              var carrier = c.incrementBy("cursor", 1) % 2 == 0 ? "postal" : "express";
              c.simulateWork();
              return Reply.created(
                  "parcelId", c.insertRecord("parcels", carrier, c.amount), "carrier", carrier);
            })
        .showQuery(
            "load",
            "select kind, sum(amount) as weight from @parcels where parent_id = :id group "
                + "by kind order by kind")
        .verifyWith("route:3|route:9", t -> t.countDistinct("route", "carrier") == 2);
  }

  private static void addCycleCount(Catalog catalog) {
    catalog
        .addFlow("cyclecount", "A stock correction retries its version check and counts conflicts")
        .addEntity("stock", "units bigint default 40, version uuid default gen_random_uuid()")
        .onGet("metrics", c -> Reply.ok(c.redis.hgetAll(c.toKey("metrics"))))
        .onPost(
            "correct",
            c -> {
              while (true) {
                var stock = c.selectRow("stock");
                c.simulateWork();
                if (c.update(
                        "update @stock set units = ?, version = ?, updated_at = now() where id = :id and version = ?::uuid",
                        stock.getLong("units") - c.amount,
                        UUID.randomUUID(),
                        stock.getString("version"))
                    == 1) {
                  return Reply.ok("units", stock.getLong("units") - c.amount);
                }
                c.redis.hincrBy(c.toKey("metrics"), "conflicts", 1);
              }
            })
        .verifyWith("correct:2|correct:5", t -> t.selectRow("stock").getLong("units") == 33);
  }
}
