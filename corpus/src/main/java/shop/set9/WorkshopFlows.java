package shop.set9;

import static shop.Operations.chargeCard;
import static shop.Operations.refundCard;
import static shop.Operations.sendAmount;
import static shop.Operations.updateRow;
import static shop.Service.BILLING;
import static shop.Service.INVENTORY;
import static shop.Service.STOREFRONT;
import static shop.set8.Requests.generateToken;
import static shop.set8.Requests.withAmount;
import static shop.set8.Requests.withUser;
import static shop.set8.Rows.matchesRow;
import static shop.set8.Rows.updateWhere;
import static shop.set9.Audits.getNetCharge;
import static shop.set9.Calls.forwardTo;
import static shop.set9.Calls.retryUntil;
import static shop.set9.Statements.requireUpdate;

import java.util.concurrent.atomic.AtomicLong;
import shop.Context;
import shop.Document;
import shop.Reply;

/** Makes products to order: prints, engravings and furniture. */
final class WorkshopFlows {
  private static final long PAID_FLAG = 1;
  private static final long ARTWORK_HOLD_FLAG = 2;

  private WorkshopFlows() {}

  static void registerFlows(Team team) {
    registerDesigns(team);
    registerProduction(team);
    registerMaterials(team);
  }

  private static void registerDesigns(Team team) {
    team.addFlow(
            "proofapproval",
            "A proof is approved by version and billed, and starting over replaces it with a new row")
        .addEntity(
            "proof",
            "approved boolean default false, price bigint default 2000, version bigint default 1")
        .onCommand(
            "approve",
            c -> {
              Document proof = c.selectRow("proof");
              c.callService("preflight");
              c.require(
                  updateWhere(
                      c,
                      "proof",
                      "approved = true, version = version + 1",
                      "not approved and version = ?",
                      proof.getLong("version")),
                  412,
                  "proof_changed");
              chargeCard(c, proof.getLong("price"));
            })
        .inService(INVENTORY)
        .onCommand("preflight", c -> Thread.sleep(100))
        .inService(STOREFRONT)
        .onTransaction(
            "startOver",
            c -> {
              c.require(
                  c.update("delete from @proof where id = :id and not approved") == 1, "approved");
              c.update("insert into @proof (id, price) values (:id, :amount)");
              return Reply.created(c.selectRow("proof"));
            })
        .verifyWith(
            "approve | startOver:1400+30",
            t -> t.countOk("approve") == 0 || getNetCharge(t) == t.selectLong("proof", "price"));

    team.addFlow(
            "photobookmerge",
            "A conflicting save of a photo book reapplies its one page to the newer version")
        .addEntity("book", "pages jsonb default '{}', version bigint default 1")
        .onCommand(
            "savePage",
            c ->
                retryUntil(
                    c,
                    () -> {
                      Document book = c.selectRow("book");
                      Document pages =
                          Document.of(book.get("pages")).set("page" + c.amount, "photo-" + c.user);
                      c.callService("layOut");
                      return updateWhere(
                          c,
                          "book",
                          "pages = ?::jsonb, version = version + 1",
                          "version = ?",
                          pages.toJson(),
                          book.getLong("version"));
                    }))
        .inService(INVENTORY)
        .onCommand("layOut", Context::simulateWork)
        .inService(STOREFRONT)
        .onCommand("autosave", forwardTo("savePage"))
        .verifyWith(
            "autosave:3 | autosave:8",
            t -> Document.of(t.selectRow("book").get("pages")).size() == 2);

    team.addFlow(
            "approvedtext",
            "An approval names the text that was shown, and engraving starts only if the current text has one")
        .addEntity("design", "engraving text default 'A & B', engraved boolean default false")
        .addRecordTable("approvals")
        .onCommand(
            "approve",
            c -> {
              String shown = c.selectRow("design").getString("engraving");
              c.simulateWork();
              c.insertRecord("approvals", shown, 1);
              sendAmount(c, "engrave", 1);
            })
        .inService(INVENTORY)
        .onCommand(
            "engrave",
            c ->
                requireUpdate(
                    c,
                    "design",
                    "engraved = true",
                    "engraving in (select kind from @approvals where parent_id = :id)"))
        .inService(STOREFRONT)
        .onCommand("edit", c -> requireUpdate(c, "design", "engraving = 'A + B'", "not engraved"))
        .verifyWith(
            "approve | edit+25",
            t ->
                matchesRow(
                    t,
                    "design",
                    "not engraved or engraving in (select kind from @approvals where parent_id = :id)"));

    team.addFlow(
            "previewcancel",
            "A render drops its preview if a newer edit has been requested meanwhile")
        .onPost(
            "edit",
            c -> {
              long revision = c.redis.hincrBy(c.toKey("design"), "requested", 1);
              withAmount(c, revision).callService("render");
              return Reply.accepted("revision", revision);
            })
        .showHash("design")
        .inService(INVENTORY)
        .onCommand(
            "render",
            c -> {
              Thread.sleep(120 / c.amount);
              c.evalScript(
                  "if redis.call('hget', KEYS[1], 'requested') ~= ARGV[1] then return 0 end return redis.call('hset', KEYS[1], 'rendered', ARGV[1], 'url', ARGV[2])",
                  "design",
                  c.amount,
                  "previews/" + generateToken());
            })
        .verifyWith("edit | edit+15 | edit+30", t -> t.getField("design", "rendered") == 3);
  }

  private static void registerProduction(Team team) {
    team.addFlow(
            "orderflags", "Billing and artwork review each set their bit in a work order's flags")
        .addEntity("order", "flags bigint default 0")
        .onSql("storeFlags", "update @order set flags = :amount where id = :id")
        .inService(BILLING)
        .onCommand(
            "pay",
            c -> {
              long flags = c.fetchDocument("order").getLong("flags");
              c.simulateWork();
              chargeCard(c, c.amount);
              sendAmount(c, "storeFlags", flags | PAID_FLAG);
            })
        .inService(STOREFRONT)
        .onCommand(
            "holdArtwork",
            c ->
                sendAmount(
                    c, "storeFlags", c.fetchDocument("order").getLong("flags") | ARTWORK_HOLD_FLAG))
        .verifyWith(
            "pay:4500 | holdArtwork+20",
            t -> t.selectLong("order", "flags") == (PAID_FLAG | ARTWORK_HOLD_FLAG));

    team.addFlow(
            "gangsheet",
            "Print jobs fill a sheet by position, and the job in the last position sends it to the press")
        .addRecordTable("plates")
        .onPost(
            "impose",
            c -> {
              long position = c.redis.rpush(c.toKey("jobs"), c.user + "/" + generateToken());
              c.simulateWork();
              if (position % 2 == 0) {
                for (String job : c.redis.lrange(c.toKey("jobs"), position - 2, position - 1)) {
                  c.insertRecord("plates", job, position / 2);
                }
              }
              return Reply.accepted("sheet", (position + 1) / 2);
            })
        .inService(STOREFRONT)
        .onCommand("order", forwardTo("impose"))
        .verifyWith(
            "order | order | order | order",
            t ->
                t.countRows("plates") == 4
                    && t.queryLong("select count(distinct kind) from @plates where parent_id = :id")
                        == 4);

    team.addFlow(
            "cancellationfee",
            "A cancellation refunds by the production stage at which it stopped the job")
        .addEntity("job", "stage bigint default 0, cancelled boolean default false")
        .onPost(
            "cancel",
            c -> {
              c.require(matchesRow(c, "job", "not cancelled"), "already_cancelled");
              c.simulateWork();
              Document job =
                  c.queryDocument(
                      "update @job set cancelled = true where id = :id and not cancelled returning stage");
              c.require(!job.isEmpty(), "already_cancelled");
              long refund = 6000 - 1500 * job.getLong("stage");
              sendAmount(c, "refund", refund);
              return Reply.ok("refund", refund);
            })
        .inService(BILLING)
        .onCommand("refund", c -> refundCard(c, c.amount))
        .inService(INVENTORY)
        .onCommand("advance", c -> requireUpdate(c, "job", "stage = stage + 1", "not cancelled"))
        .verifyWith(
            "cancel | advance+25 | cancel+10",
            t -> t.sumGateway("refunds") == 6000 - 1500 * t.selectLong("job", "stage"));

    team.addFlow(
            "kilncalendar",
            "A firing is appended to the kiln's calendar, and the promised day comes from the returned total")
        .addEntity("kiln", "booked_hours bigint default 20")
        .onPost(
            "book",
            c ->
                Reply.ok(
                    c.queryDocument(
                        "update @kiln set booked_hours = booked_hours + :amount where id = :id returning booked_hours")))
        .inService(STOREFRONT)
        .onPost(
            "order",
            c -> {
              long estimatedEnd = c.fetchDocument("kiln").getLong("booked_hours") + c.amount;
              c.simulateWork();
              long end = c.fetchDocument("book").getLong("booked_hours");
              return Reply.created(
                  "endHour",
                  end,
                  "readyInDays",
                  end / 8 + 1,
                  "isLaterThanShown",
                  end > estimatedEnd);
            })
        .verifyWith(
            "order:6 | order:6",
            t ->
                t.countDistinct("order", "endHour") == 2
                    && t.selectLong("kiln", "booked_hours") == 32);

    team.addFlow(
            "reentrantjob",
            "A work order's lock token travels with the call, so the callee enters the lock that its caller holds")
        .addDocument("job", "minutes", 0)
        .onCommand(
            "assemble",
            c -> {
              Context owner = withUser(c, generateToken());
              runReentrant(
                  owner,
                  () -> {
                    addMinutes(c, c.amount);
                    sendAmount(owner, "polish", 10);
                  });
            })
        .inService(INVENTORY)
        .onCommand("polish", c -> runReentrant(c, () -> addMinutes(c, c.amount)))
        .onCommand(
            "touchUp",
            c -> runReentrant(withUser(c, generateToken()), () -> addMinutes(c, c.amount)))
        .verifyWith(
            "assemble:45 | touchUp:5+20 | assemble:30",
            t -> t.loadDocument("job").getLong("minutes") == 100);
  }

  private static void registerMaterials(Team team) {
    team.addFlow(
            "fabricbolt",
            "A cut waits briefly for the bolt's lock, and goes ahead after the timeout so that no order fails")
        .seedKey("centimeters", 900)
        .onPost(
            "cut",
            c -> {
              boolean isLocked = c.setIfAbsent("lock", c.user, 60);
              if (!isLocked) {
                Thread.sleep(30);
                isLocked = c.setIfAbsent("lock", c.user, 60);
              }
              try {
                long length = c.getLong("centimeters");
                c.require(length >= c.amount, "bolt_too_short");
                c.callService("matchPattern");
                c.setValue("centimeters", length - c.amount);
                return Reply.created("remaining", length - c.amount);
              } finally {
                if (isLocked) {
                  c.redis.del(c.toKey("lock"));
                }
              }
            })
        .showKeys("centimeters")
        .inService(INVENTORY)
        .onCommand("matchPattern", c -> Thread.sleep(100))
        .inService(STOREFRONT)
        .onCommand("order", forwardTo("cut"))
        .verifyWith("order:700 | order:400", t -> t.countOk("order") == 1);

    team.addFlow(
            "offcutreuse",
            "A job deletes the shortest offcut that fits, and looks again if another job deleted it first")
        .addRecordTable("offcuts")
        .onSql(
            "create",
            "insert into @offcuts (parent_id, amount) values (:id, 60), (:id, 110), (:id, 240)")
        .onCommand(
            "cut",
            c ->
                retryUntil(
                    c,
                    () -> {
                      Document offcut =
                          c.queryDocument(
                              "select id, amount from @offcuts where parent_id = :id and amount >= :amount order by amount limit 1");
                      c.require(!offcut.isEmpty(), "no_offcut");
                      c.simulateWork();
                      if (c.update("delete from @offcuts where id = ?", offcut.get("id")) == 0) {
                        return false;
                      }
                      c.insertRecord("offcuts", "remainder", offcut.getLong("amount") - c.amount);
                      return true;
                    }))
        .inService(STOREFRONT)
        .onCommand("orderShelf", forwardTo("cut"))
        .verifyWith("orderShelf:50 | orderShelf:50", t -> t.sumRecords("offcuts") == 310);

    team.addFlow(
            "inkmeter",
            "A job deducts its estimate of ink, and corrects the tank by the difference from the measured use")
        .seedKey("milliliters", 100)
        .onPost(
            "print",
            c -> {
              c.incrementBy("milliliters", -40);
              c.simulateWork();
              return Reply.ok("level", c.incrementBy("milliliters", 40 - c.amount));
            })
        .showKeys("milliliters")
        .inService(STOREFRONT)
        .onCommand("order", forwardTo("print"))
        .verifyWith("order:22 | order:31 | order:18", t -> t.getLong("milliliters") == 29);

    team.addFlow(
            "mintserial",
            "An advisory lock on a second connection covers reading, engraving and storing the last serial number")
        .addEntity("series", "last_serial bigint default 40")
        .onPost(
            "engrave",
            c -> {
              Context lockHolder = withAmount(c, 0);
              var serial = new AtomicLong();
              lockHolder.runTransaction(
                  () -> {
                    lockHolder.queryString("select pg_advisory_xact_lock(:id)");
                    serial.set(c.selectLong("series", "last_serial") + 1);
                    c.simulateWork();
                    updateRow(c, "series", "last_serial = ?", serial.get());
                  });
              return Reply.created("serial", serial.get());
            })
        .inService(STOREFRONT)
        .onPost("order", c -> Reply.created(c.fetchDocument("engrave")))
        .verifyWith("order | order | order", t -> t.countDistinct("order", "serial") == 3);
  }

  /** Runs {@code block} under the lock, with {@code c.user} as its owner's token. */
  private static void runReentrant(Context c, Context.Block block) throws Exception {
    if (c.user.equals(c.getString("lock"))) {
      block.run();
      return;
    }
    while (!c.setIfAbsent("lock", c.user, 120)) {
      Thread.sleep(40);
    }
    try {
      block.run();
    } finally {
      c.redis.del(c.toKey("lock"));
    }
  }

  private static void addMinutes(Context c, long minutes) throws InterruptedException {
    Document job = c.loadDocument("job");
    c.simulateWork();
    c.saveDocument("job", job.incrementField("minutes", minutes));
  }
}
