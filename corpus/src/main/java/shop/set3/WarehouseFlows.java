package shop.set3;

import java.util.List;
import shop.Catalog;
import shop.Context;
import shop.Document;
import shop.Service;

/** Correct warehouse features that keep their logic in SQL statements and constraints. */
final class WarehouseFlows {
  private WarehouseFlows() {}

  static void registerFlows(Catalog catalog) {
    addPickTasks(catalog);
    addBinMove(catalog);
    addDamageWriteoff(catalog);
    addDockBooking(catalog);
    addCartonReceipt(catalog);
    addPickupHold(catalog);
    addLotAllocation(catalog);
    addCarrierScans(catalog);
    addJournalCompaction(catalog);
    addReorderPoint(catalog);
    addKitAssembly(catalog);
    addWaveCompletion(catalog);
    addAvailabilityFeed(catalog);
    addSerialClaim(catalog);
    addFreezerReadings(catalog);
    addManifestClose(catalog);
    addPalletAttributes(catalog);
    addTruckLoad(catalog);
    addDriftRepair(catalog);
    addStoreTransfer(catalog);
  }

  private static void addPickTasks(Catalog catalog) {
    catalog
        .addFlow("picktasks", "Pickers claim tasks with SKIP LOCKED")
        .addChildTable("tasks", "aisle int, picker text")
        .onSql("create", "insert into @tasks (parent_id, aisle) values (:id, 4), (:id, 9)")
        .onTransaction(
            "next",
            c -> {
              Document task =
                  c.queryDocument(
                      "select id, aisle from @tasks where parent_id = :id and picker is null order by id limit 1 for update skip locked");
              c.require(!task.isEmpty(), 404, "no_task");
              c.simulateWork();
              c.update("update @tasks set picker = :user where id = ?", task.get("id"));
              return task;
            })
        .showRows("select aisle, picker from @tasks where parent_id = :id order by aisle")
        .verifyWith(
            "next | next | next | page",
            t -> t.countOk("next") == 2 && t.countDistinct("next") == 2);
  }

  private static void addBinMove(Catalog catalog) {
    catalog
        .addFlow("binmove", "One statement moves stock conditionally and logs the movement")
        .addEntity("bins", "bulk bigint default 10, shelf bigint default 0")
        .addRecordTable("moves")
        .onCommand(
            "move",
            c ->
                c.require(
                    c.update(
                            "with moved as (update @bins set bulk = bulk - :amount, shelf = shelf + :amount where id = :id and bulk >= :amount returning id) insert into @moves (parent_id, actor, amount) select id, :user, :amount from moved")
                        == 1,
                    "insufficient_stock"))
        .verifyWith(
            "move:6 | move:7 | move:3 | bins",
            t ->
                t.selectLong("bins", "bulk") >= 0
                    && t.selectLong("bins", "shelf") == t.sumRecords("moves"));
  }

  private static void addDamageWriteoff(Catalog catalog) {
    catalog
        .addFlow("damagewriteoff", "A stale stock check precedes a decrement that checks again")
        .addEntity("stock", "on_hand bigint default 5")
        .onPost(
            "writeoff",
            c -> {
              c.require(c.selectLong("stock", "on_hand") >= c.amount, 422, "exceeds_stock");
              c.simulateWork();
              String remaining =
                  c.queryString(
                      "update @stock set on_hand = on_hand - :amount where id = :id and on_hand >= :amount returning on_hand");
              c.require(remaining != null, "stock_changed");
              return remaining;
            })
        .onSql("receive", "update @stock set on_hand = on_hand + :amount where id = :id")
        .verifyWith(
            "writeoff:4 | writeoff:4 | receive:2+20",
            t -> t.selectLong("stock", "on_hand") == 3 && t.countOk("writeoff") == 1);
  }

  private static void addDockBooking(Catalog catalog) {
    catalog
        .addFlow("dockbooking", "An exclusion constraint rejects overlapping dock appointments")
        .addChildTable(
            "slots",
            "carrier text, start_hour bigint, exclude using gist (int8range(parent_id, parent_id + 1) with &&, int8range(start_hour, start_hour + 2) with &&)")
        .onCommand(
            "book",
            c -> {
              c.require(
                  c.queryLong(
                          "select count(*) from @slots where parent_id = :id and abs(start_hour - :amount) < 2")
                      == 0,
                  "occupied");
              c.simulateWork();
              c.require(
                  c.update(
                          "insert into @slots (parent_id, carrier, start_hour) values (:id, :user, :amount) on conflict do nothing")
                      == 1,
                  "occupied");
            })
        .showRows(
            "select carrier, start_hour from @slots where parent_id = :id order by start_hour")
        .verifyWith("book:8 | book:9 | book:14", t -> t.countRows("slots") == 2);
  }

  private static void addCartonReceipt(Catalog catalog) {
    catalog
        .addFlow("cartonreceipt", "A carton's unique scan row guards the stock increment")
        .addEntity("stock", "on_hand bigint default 0")
        .addChildTable("scans", "carton bigint, unique (parent_id, carton)")
        .onTransaction(
            "scan",
            c -> {
              if (c.update(
                      "insert into @scans (parent_id, carton) values (:id, :amount) on conflict do nothing")
                  == 1) {
                c.update("update @stock set on_hand = on_hand + 12 where id = :id");
              }
              return c.selectLong("stock", "on_hand");
            })
        .verifyWith("scan:1 | scan:1 | scan:2", t -> t.selectLong("stock", "on_hand") == 24);
  }

  private static void addPickupHold(Catalog catalog) {
    catalog
        .addFlow("pickuphold", "DELETE RETURNING gives a hold to either collection or expiry")
        .addTable("holds", "quantity bigint")
        .addTable("stock", "available bigint, collected bigint")
        .onSql(
            "create", "insert into @holds values (:id, 2)", "insert into @stock values (:id, 8, 0)")
        .onTransaction(
            "expire",
            c ->
                c.update(
                    "update @stock set available = available + ? where id = :id",
                    c.queryLong("delete from @holds where id = :id returning quantity")))
        .showRows("select * from @stock where id = :id")
        .inService(Service.ORDERS)
        .onTransaction(
            "collect",
            c -> {
              long quantity = c.queryLong("delete from @holds where id = :id returning quantity");
              c.require(quantity > 0, 410, "hold_expired");
              return c.update(
                  "update @stock set collected = collected + ? where id = :id", quantity);
            })
        .verifyWith(
            "collect | expire | expire", t -> t.selectLong("stock", "available + collected") == 10);
  }

  private static void addLotAllocation(Catalog catalog) {
    catalog
        .addFlow(
            "lotallocation", "Lots are locked in expiry order and consumed by absolute updates")
        .addChildTable("lots", "expiry_week int, quantity bigint")
        .onSql(
            "create",
            "insert into @lots (parent_id, expiry_week, quantity) values (:id, 10, 3), (:id, 14, 6)")
        .onTransaction(
            "allocate",
            c -> {
              long remaining = c.amount;
              for (Document lot :
                  c.queryDocuments(
                      "select id, quantity from @lots where parent_id = :id and quantity > 0 order by expiry_week for update")) {
                long allocated = Math.min(remaining, lot.getLong("quantity"));
                remaining -= allocated;
                c.update(
                    "update @lots set quantity = ? where id = ?",
                    lot.getLong("quantity") - allocated,
                    lot.get("id"));
              }
              c.require(remaining == 0, "insufficient_stock");
              return c.amount;
            })
        .showRows("select expiry_week, quantity from @lots where parent_id = :id order by 1")
        .verifyWith(
            "allocate:4 | allocate:4 | allocate:4",
            t ->
                t.countOk("allocate") == 2
                    && t.queryLong("select sum(quantity) from @lots where parent_id = :id") == 1);
  }

  private static void addCarrierScans(Catalog catalog) {
    catalog
        .addFlow("carrierscans", "Every scan is logged, and the parcel's stage only increases")
        .addEntity("parcels", "stage bigint default 0")
        .addRecordTable("scans")
        .onCommand(
            "scan",
            c -> {
              c.insertRecord("scans", "carrier", c.amount);
              c.update(
                  "update @parcels set stage = :amount, updated_at = now() where id = :id and stage < :amount");
            })
        .verifyWith(
            "scan:3 | scan:1 | scan:2 | parcels",
            t -> t.selectLong("parcels", "stage") == 3 && t.countRows("scans") == 3);
  }

  private static void addJournalCompaction(Catalog catalog) {
    catalog
        .addFlow(
            "journalcompaction",
            "One statement replaces journal rows with their sum while receipts are appended")
        .addChildTable("journal", "amount bigint")
        .onSql("receive", "insert into @journal (parent_id, amount) values (:id, :amount)")
        .onSql(
            "compact",
            "with removed as (delete from @journal where parent_id = :id returning amount) insert into @journal (parent_id, amount) select :id, sum(amount) from removed having count(*) > 0")
        .onGet("level", c -> c.sumRecords("journal"))
        .verifyWith(
            "receive:5 | receive:7; compact | receive:3 | compact | level",
            t -> t.sumRecords("journal") == 15);
  }

  private static void addReorderPoint(Catalog catalog) {
    catalog
        .addFlow(
            "reorderpoint",
            "Only the decrement that crosses the reorder point creates a purchase order")
        .addEntity("stock", "on_hand bigint default 12")
        .addRecordTable("purchases")
        .onTransaction(
            "pick",
            c -> {
              long remaining =
                  c.queryLong(
                      "update @stock set on_hand = on_hand - :amount where id = :id returning on_hand");
              c.require(remaining >= 0, "insufficient_stock");
              if (remaining < 10 && remaining + c.amount >= 10) {
                c.insertRecord("purchases", "replenishment", 50);
              }
              return remaining;
            })
        .verifyWith(
            "pick:2 | pick:3 | pick:4",
            t -> t.countRows("purchases") == 1 && t.selectLong("stock", "on_hand") == 3);
  }

  private static void addKitAssembly(Catalog catalog) {
    catalog
        .addFlow("kitassembly", "A missing component rolls back the other component's decrement")
        .addTable("frames", "quantity bigint")
        .addTable("wheels", "quantity bigint")
        .onSql(
            "create", "insert into @frames values (:id, 3)", "insert into @wheels values (:id, 3)")
        .onTransaction(
            "assemble",
            c -> {
              c.require(
                  c.update(
                          "update @frames set quantity = quantity - 1 where id = :id and quantity >= 1")
                      == 1,
                  "no_frame");
              c.simulateWork();
              c.require(
                  c.update(
                          "update @wheels set quantity = quantity - 2 where id = :id and quantity >= 2")
                      == 1,
                  "no_wheels");
              return "assembled";
            })
        .showRows(
            "select least(f.quantity, w.quantity / 2) as buildable from @frames f join @wheels w using (id) where id = :id")
        .verifyWith(
            "assemble | assemble | page",
            t ->
                t.selectLong("frames", "quantity") == 2 && t.selectLong("wheels", "quantity") == 1);
  }

  private static void addWaveCompletion(Catalog catalog) {
    catalog
        .addFlow(
            "wavecompletion", "Each packer commits before counting, and completion is idempotent")
        .addEntity("waves", "status text default 'packing'")
        .addRecordTable("totes", "unique (parent_id, amount)")
        .onCommand(
            "pack",
            c -> {
              c.insertRecord("totes", "packed", c.amount);
              c.simulateWork();
              if (c.countRows("totes") == 2) {
                c.update(
                    "update @waves set status = 'complete', updated_at = now() where id = :id");
              }
            })
        .verifyWith("pack:1 | pack:2 | waves", t -> t.selectStatus("waves").equals("complete"));
  }

  private static void addAvailabilityFeed(Catalog catalog) {
    catalog
        .addFlow(
            "availabilityfeed",
            "A job copies stock to Redis for pages and a fast rejection, and SQL decides each sale")
        .addEntity("stock", "on_hand bigint default 2")
        .onCommand(
            "reserve",
            c ->
                c.require(
                    c.update(
                            "update @stock set on_hand = on_hand - 1, updated_at = now() where id = :id and on_hand > 0")
                        == 1,
                    "sold_out"))
        .addBatchJob(
            "select id from @stock where updated_at > now() - interval '10 seconds'",
            c -> c.setValue("available", c.selectLong("stock", "on_hand")))
        .inService(Service.STOREFRONT)
        .onCommand(
            "checkout",
            c -> {
              c.require(
                  !"0".equals(c.getString("available")) && c.callService("reserve"), "sold_out");
              c.callGateway("charges", 600, null);
            })
        .showKeys("available")
        .verifyWith(
            "checkout; checkout+500 | checkout+500 | view+500",
            t -> t.sumGateway("charges") == 1200 && "0".equals(t.getString("available")));
  }

  private static void addSerialClaim(Catalog catalog) {
    catalog
        .addFlow(
            "serialclaim",
            "Packers select the same serial number, and the one whose claim fails selects again")
        .addChildTable("units", "serial_number text, packer text")
        .onSql(
            "create",
            "insert into @units (parent_id, serial_number) values (:id, 'SN-100'), (:id, 'SN-101')")
        .onPost(
            "claim",
            c -> {
              while (true) {
                String serial =
                    c.queryString(
                        "select min(serial_number) from @units where parent_id = :id and packer is null");
                c.require(serial != null, "no_unit");
                c.simulateWork();
                if (c.update(
                        "update @units set packer = :user where parent_id = :id and serial_number = ? and packer is null",
                        serial)
                    == 1) {
                  return serial;
                }
              }
            })
        .showRows("select serial_number, packer from @units where parent_id = :id order by 1")
        .verifyWith("claim | claim", t -> t.countDistinct("claim") == 2);
  }

  private static void addFreezerReadings(Catalog catalog) {
    catalog
        .addFlow(
            "freezerreadings",
            "An upsert aggregates the minimum, maximum and latest sensor reading")
        .addTable("hours", "minimum bigint, maximum bigint, latest bigint, samples bigint")
        .onSql(
            "report",
            "insert into @hours as h values (:id, :amount, :amount, :amount, 1) on conflict (id) do update set minimum = least(h.minimum, excluded.minimum), maximum = greatest(h.maximum, excluded.maximum), latest = excluded.latest, samples = h.samples + 1")
        .showRows("select *, maximum > 8 as alarm from @hours where id = :id")
        .verifyWith(
            "report:3 | report:9 | report:5 | page",
            t ->
                t.selectLong("hours", "maximum - minimum") == 6
                    && t.selectLong("hours", "samples") == 3);
  }

  private static void addManifestClose(Catalog catalog) {
    catalog
        .addFlow("manifestclose", "Loaders hold a shared lock, so closing counts every parcel")
        .addEntity("manifests", "status text default 'open', parcel_count bigint")
        .addRecordTable("parcels")
        .onTransaction(
            "load",
            c -> {
              c.require(
                  "open"
                      .equals(
                          c.queryString("select status from @manifests where id = :id for share")),
                  "closed");
              c.simulateWork();
              return c.insertRecord("parcels", "standard", 1);
            })
        .onTransaction(
            "close",
            c -> {
              c.require(c.compareAndSetStatus("manifests", "open", "closed"), "closed");
              return c.update(
                  "update @manifests set parcel_count = ? where id = :id", c.countRows("parcels"));
            })
        .verifyWith(
            "load | load | close+20 | load+40",
            t -> t.selectLong("manifests", "parcel_count") == t.countRows("parcels"));
  }

  private static void addPalletAttributes(Catalog catalog) {
    catalog
        .addFlow("palletattributes", "Stations merge separate attributes into one JSONB column")
        .addEntity("pallets", "attributes jsonb default '{}'")
        .onSql(
            "weigh",
            "update @pallets set attributes = attributes || jsonb_build_object('weight', :amount) where id = :id")
        .onSql(
            "measure",
            "update @pallets set attributes = jsonb_set(attributes, '{height}', to_jsonb(:amount)) where id = :id")
        .verifyWith(
            "weigh:410 | measure:160 | pallets",
            t -> Document.of(t.selectRow("pallets").get("attributes")).size() == 2);
  }

  private static void addTruckLoad(Catalog catalog) {
    catalog
        .addFlow(
            "truckload", "A nonblocking advisory lock protects a weight limit over several rows")
        .addRecordTable("loads")
        .onTransaction(
            "load",
            c -> {
              c.require(
                  "t".equals(c.queryString("select pg_try_advisory_xact_lock(:id)::text::char")),
                  423,
                  "truck_busy");
              c.require(c.sumRecords("loads") + c.amount <= 1000, 422, "overweight");
              c.simulateWork();
              return c.insertRecord("loads", "pallet", c.amount);
            })
        .verifyWith("load:600 | load:600; load:600; load:300", t -> t.sumRecords("loads") == 900);
  }

  private static void addDriftRepair(Catalog catalog) {
    catalog
        .addFlow(
            "driftrepair",
            "A reconciler replaces a drifted total only if no receipt has changed its revision")
        .addEntity("totals", "quantity bigint default 3, revision bigint default 0")
        .addRecordTable("receipts")
        .onSql(
            "receive",
            "insert into @receipts (parent_id, amount) values (:id, :amount)",
            "update @totals set quantity = quantity + :amount, revision = revision + 1 where id = :id")
        .onPost(
            "reconcile",
            c -> {
              Document total = c.selectRow("totals");
              long expected = c.sumRecords("receipts");
              if (expected == total.getLong("quantity")) {
                return "consistent";
              }
              c.simulateWork();
              return c.update(
                          "update @totals set quantity = ?, revision = revision + 1 where id = :id and revision = ?",
                          expected,
                          total.get("revision"))
                      == 1
                  ? "repaired"
                  : "deferred";
            })
        .verifyWith(
            "receive:5; reconcile | receive:4+20; reconcile",
            t -> t.selectLong("totals", "quantity") == 9);
  }

  private static void addStoreTransfer(Catalog catalog) {
    catalog
        .addFlow("storetransfer", "A saga returns stock to the source when the destination is full")
        .addTable("source", "quantity bigint")
        .addTable("destination", "quantity bigint")
        .onSql(
            "create",
            "insert into @source values (:id, 20)",
            "insert into @destination values (:id, 0)")
        .onCommand(
            "transfer",
            c -> {
              c.require(
                  c.update(
                          "update @source set quantity = quantity - :amount where id = :id and quantity >= :amount")
                      == 1,
                  "insufficient_stock");
              if (!c.callService("admit")) {
                c.update("update @source set quantity = quantity + :amount where id = :id");
                throw new Context.RejectedException(409, "destination_full");
              }
            })
        .onGet(
            "levels",
            c ->
                List.of(
                    c.selectLong("source", "quantity"), c.selectLong("destination", "quantity")))
        .inService(Service.STOREFRONT)
        .onCommand(
            "admit",
            c ->
                c.require(
                    c.update(
                            "update @destination set quantity = quantity + :amount where id = :id and quantity + :amount <= 10")
                        == 1,
                    "full"))
        .verifyWith(
            "transfer:7 | transfer:6 | levels",
            t ->
                t.selectLong("source", "quantity") + t.selectLong("destination", "quantity") == 20
                    && t.countOk("transfer") == 1);
  }
}
