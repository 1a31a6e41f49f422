package shop.set3;

import java.sql.Connection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import shop.Catalog;
import shop.Context;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Correct seller features in the load, modify and save style of an object-relational mapper. */
final class MarketplaceFlows {
  private MarketplaceFlows() {}

  static void registerFlows(Catalog catalog) {
    addListingEdit(catalog);
    addSellerRating(catalog);
    addSellerProfile(catalog);
    addOfferAcceptance(catalog);
    addListingQuota(catalog);
    addShopOwners(catalog);
    addSellerReserve(catalog);
    addConversation(catalog);
    addQuestionCount(catalog);
    addDisputeOwner(catalog);
    addPostageCredit(catalog);
    addSlugBackfill(catalog);
    addDelisting(catalog);
    addCoverPhoto(catalog);
    addFeedImport(catalog);
    addSponsoredBudget(catalog);
    addReadMarker(catalog);
    addSellerTier(catalog);
    addHandlingTime(catalog);
    addSellerOnboarding(catalog);
  }

  private static void addListingEdit(Catalog catalog) {
    catalog
        .addFlow("listingedit", "A version conflict rejects the second edit with status 412")
        .seedTable(
            "listings",
            "title text default 'Desk lamp', price numeric(10,2) default 24.90, version bigint default 0")
        .onPost(
            "markup",
            c -> {
              Entity listing = Entity.loadRow(c, "listings");
              listing.addCents("price", c.amount);
              c.simulateWork();
              c.require(listing.saveVersioned(), 412, "stale_version");
              return listing.fields;
            })
        .onGet("listing", c -> c.selectRow("listings"))
        .verifyWith(
            "markup:100 | markup:100 | listing",
            t ->
                t.selectLong("listings", "(price * 100)::bigint")
                    == 2490 + 100 * t.countOk("markup"));
  }

  private static void addSellerRating(Catalog catalog) {
    catalog
        .addFlow(
            "sellerrating", "A versioned update of the average rating is retried after a conflict")
        .seedTable(
            "sellers",
            "stars bigint default 0, reviews bigint default 0, average float8 default 0, version bigint default 0")
        .onPost(
            "rate",
            c -> {
              while (true) {
                Entity seller = Entity.loadRow(c, "sellers");
                Document fields =
                    seller.fields.incrementField("stars", c.amount).incrementField("reviews", 1);
                fields.set("average", fields.getLong("stars") / (double) fields.getLong("reviews"));
                c.simulateWork();
                if (seller.saveVersioned()) {
                  return fields;
                }
              }
            })
        .onGet("seller", c -> c.selectRow("sellers"))
        .verifyWith(
            "rate:5 | rate:3 | rate:4",
            t -> t.selectLong("sellers", "stars") == 12 && t.selectLong("sellers", "reviews") == 3);
  }

  private static void addSellerProfile(Catalog catalog) {
    catalog
        .addFlow("sellerprofile", "Two services load a whole row and save disjoint changed columns")
        .seedTable("sellers", "phone text default '555-0100', commission bigint default 12")
        .onPost("phone", c -> Entity.patchColumn(c, "sellers", "phone", "555-0" + c.amount))
        .onGet("seller", c -> c.selectRow("sellers"))
        .inService(Service.BILLING)
        .onPost("commission", c -> Entity.patchColumn(c, "sellers", "commission", c.amount))
        .verifyWith(
            "phone:142 | commission:9",
            t ->
                t.selectLong("sellers", "commission") == 9
                    && t.selectRow("sellers").get("phone").equals("555-0142"));
  }

  private static void addOfferAcceptance(Catalog catalog) {
    catalog
        .addFlow("offeracceptance", "A row lock lets a seller accept one offer")
        .seedTable("listings", "status text default 'open', sold_for bigint default 0")
        .addRecordTable("sales")
        .onTransaction(
            "accept",
            c -> {
              Entity listing = Entity.lockRow(c, "listings");
              c.require(listing.fields.hasStatus("open"), "already_sold");
              c.simulateWork();
              listing.fields.set("status", "sold").set("sold_for", c.amount);
              listing.saveAll();
              return c.insertRecord("sales", "offer", c.amount);
            })
        .onGet("listing", c -> c.selectRow("listings"))
        .verifyWith(
            "accept:700 | accept:750 | listing",
            t -> t.sumRecords("sales") == t.selectLong("listings", "sold_for"));
  }

  private static void addListingQuota(Catalog catalog) {
    catalog
        .addFlow(
            "listingquota",
            "An update of the seller's timestamp locks the row before listings are counted")
        .addEntity("sellers", "quota bigint default 2")
        .addRecordTable("listings")
        .onTransaction(
            "publish",
            c -> {
              c.update("update @sellers set updated_at = now() where id = :id");
              c.require(
                  c.countRows("listings") < c.selectLong("sellers", "quota"),
                  403,
                  "quota_exceeded");
              c.simulateWork();
              return c.insertRecord("listings", "fixed_price", c.amount);
            })
        .verifyWith("publish:300; publish:400 | publish:500", t -> t.countRows("listings") == 2);
  }

  private static void addShopOwners(Catalog catalog) {
    catalog
        .addFlow("shopowners", "Serializable isolation keeps at least one owner")
        .addChildTable("members", "member_number bigint, role text")
        .onSql(
            "create",
            "insert into @members (parent_id, member_number, role) values (:id, 1, 'owner'), (:id, 2, 'owner')")
        .onTransaction(
            "demote",
            Connection.TRANSACTION_SERIALIZABLE,
            c -> {
              c.require(
                  c.queryLong(
                          "select count(*) from @members where parent_id = :id and role = 'owner'")
                      > 1,
                  "last_owner");
              c.simulateWork();
              return c.update(
                  "update @members set role = 'staff' where parent_id = :id and member_number = :amount");
            })
        .showRows("select member_number, role from @members where parent_id = :id order by 1")
        .verifyWith(
            "demote:1 | demote:2",
            t ->
                t.queryLong(
                        "select count(*) from @members where parent_id = :id and role = 'owner'")
                    == 1);
  }

  private static void addSellerReserve(Catalog catalog) {
    catalog
        .addFlow(
            "sellerreserve", "Transfers in both directions lock two accounts in the same order")
        .addTable("available", "balance numeric(12,2)")
        .addTable("reserve", "balance numeric(12,2)")
        .onSql(
            "create",
            "insert into @available values (:id, 50)",
            "insert into @reserve values (:id, 50)")
        .onTransaction("withhold", c -> transferToReserve(c, c.amount))
        .inService(Service.BILLING)
        .onTransaction("release", c -> transferToReserve(c, -c.amount))
        .onGet("balances", c -> List.of(c.selectRow("available"), c.selectRow("reserve")))
        .verifyWith(
            "withhold:1250 | release:250 | balances",
            t ->
                t.selectLong("available", "balance::bigint") == 40
                    && t.selectLong("reserve", "balance::bigint") == 60);
  }

  private static Document transferToReserve(Context context, long cents) throws Exception {
    Entity available = Entity.lockRow(context, "available");
    Entity reserve = Entity.lockRow(context, "reserve");
    context.require(
        available.addCents("balance", -cents).signum() >= 0
            && reserve.addCents("balance", cents).signum() >= 0,
        402,
        "insufficient_funds");
    context.simulateWork();
    available.saveAll();
    reserve.saveAll();
    return available.fields;
  }

  private static void addConversation(Catalog catalog) {
    catalog
        .addFlow(
            "conversation", "Find-or-create of a conversation reloads the row after a conflict")
        .addChildTable("threads", "unique (parent_id)")
        .addChildTable("messages", "thread_id bigint references conversation_threads, author text")
        .onPost(
            "send",
            c -> {
              String lookup = "select id from @threads where parent_id = :id";
              long threadId = c.queryLong(lookup);
              if (threadId == 0) {
                c.simulateWork();
                c.update("insert into @threads (parent_id) values (:id) on conflict do nothing");
                threadId = c.queryLong(lookup);
              }
              return c.queryDocument(
                  "insert into @messages (parent_id, thread_id, author) values (:id, ?, :user) returning *",
                  threadId);
            })
        .showRows(
            "select m.id, m.author from @messages m join @threads t on t.id = m.thread_id where t.parent_id = :id order by m.id")
        .verifyWith(
            "send | send", t -> t.countRows("threads") == 1 && t.countRows("messages") == 2);
  }

  private static void addQuestionCount(Catalog catalog) {
    catalog
        .addFlow(
            "questioncount", "A counter column changes by the number of rows inserted or deleted")
        .addEntity("listings", "question_count bigint default 0")
        .addRecordTable("questions")
        .onTransaction(
            "ask",
            c -> {
              c.update("update @listings set question_count = question_count + 1 where id = :id");
              return c.insertRecord("questions", "shipping", c.amount);
            })
        .onTransaction(
            "remove",
            c -> {
              int rowCount =
                  c.update("delete from @questions where parent_id = :id and amount = :amount");
              return c.update(
                  "update @listings set question_count = question_count - ? where id = :id",
                  rowCount);
            })
        .verifyWith(
            "ask:1; ask:2 | remove:1 | remove:1 | listings",
            t -> t.selectLong("listings", "question_count") == t.countRows("questions"));
  }

  private static void addDisputeOwner(Catalog catalog) {
    catalog
        .addFlow(
            "disputeowner",
            "A conditional update assigns a dispute, and each caller gets the actual assignee")
        .seedTable("disputes", "assignee text")
        .onPost(
            "assign",
            c -> {
              if (c.selectRow("disputes").get("assignee") == null) {
                c.simulateWork();
                c.update(
                    "update @disputes set assignee = :user where id = :id and assignee is null");
              }
              return c.selectRow("disputes");
            })
        .onGet("dispute", c -> c.selectRow("disputes"))
        .verifyWith("assign | assign | dispute", t -> t.countDistinct("assign") == 1);
  }

  private static void addPostageCredit(Catalog catalog) {
    catalog
        .addFlow(
            "postagecredit", "Repeatable read with retry protects a read-modify-write of a balance")
        .seedTable("accounts", "balance numeric(12,2) default 10")
        .addRecordTable("labels")
        .onTransaction(
            "buy",
            Connection.TRANSACTION_REPEATABLE_READ,
            c -> {
              Entity account = Entity.loadRow(c, "accounts");
              c.require(
                  account.addCents("balance", -c.amount).signum() >= 0, 402, "insufficient_funds");
              c.simulateWork();
              account.saveAll();
              return c.insertRecord("labels", "parcel", c.amount);
            })
        .onGet("account", c -> c.selectRow("accounts"))
        .verifyWith(
            "buy:400 | buy:400 | buy:400",
            t -> t.sumRecords("labels") == 800 && t.selectLong("accounts", "balance::bigint") == 2);
  }

  private static void addSlugBackfill(Catalog catalog) {
    catalog
        .addFlow("slugbackfill", "Readers backfill the same deterministic slug")
        .seedTable("listings", "title text default 'Oak Side Table', slug text")
        .onGet(
            "listing",
            c -> {
              Entity listing = Entity.loadRow(c, "listings");
              if (listing.fields.get("slug") == null) {
                c.simulateWork();
                listing.fields.set(
                    "slug",
                    listing.fields.getString("title").toLowerCase(Locale.ROOT).replace(' ', '-'));
                listing.saveChanges();
              }
              return listing.fields;
            })
        .verifyWith("listing | listing | listing", t -> t.countDistinct("listing") == 1);
  }

  private static void addDelisting(Catalog catalog) {
    catalog
        .addFlow("delisting", "An unguarded soft delete and its index removal are idempotent")
        .addTable("listings", "status text, deleted_at timestamptz")
        .onCommand(
            "create",
            c -> {
              c.update("insert into @listings values (:id, 'active', null)");
              c.redis.sadd(c.toKey("category"), "listing-" + c.id);
            })
        .onCommand(
            "delist",
            c -> {
              if (c.selectRow("listings").hasStatus("active")) {
                c.simulateWork();
                c.update(
                    "update @listings set status = 'deleted', deleted_at = now() where id = :id");
                c.redis.srem(c.toKey("category"), "listing-" + c.id);
              }
            })
        .onGet("listing", c -> c.selectRow("listings"))
        .onGet("category", c -> c.redis.smembers(c.toKey("category")))
        .verifyWith(
            "delist | delist | category",
            t ->
                t.selectStatus("listings").equals("deleted")
                    && !t.redis.exists(t.toKey("category")));
  }

  private static void addCoverPhoto(Catalog catalog) {
    catalog
        .addFlow("coverphoto", "The listing's lock protects clearing and setting the cover photo")
        .seedTable("listings", "title text default 'Bicycle'")
        .addChildTable("photos", "file_name text, cover boolean")
        .onTransaction(
            "upload",
            c -> {
              Entity.lockRow(c, "listings");
              c.update("update @photos set cover = false where parent_id = :id and cover");
              c.simulateWork();
              return c.queryLong(
                  "insert into @photos (parent_id, file_name, cover) values (:id, ?, true) returning id",
                  c.amount + ".jpg");
            })
        .showRows("select file_name, cover from @photos where parent_id = :id order by id")
        .verifyWith(
            "upload:1; upload:2 | upload:3 | page",
            t -> t.queryLong("select count(*) from @photos where parent_id = :id and cover") == 1);
  }

  private static void addFeedImport(Catalog catalog) {
    catalog
        .addFlow("feedimport", "An upsert ignores a feed that is older than the stored one")
        .addTable("offers", "feed_number bigint, quantity bigint")
        .onPost(
            "ingest",
            c ->
                Document.of(
                    "applied",
                    c.update(
                            "insert into @offers values (:id, :amount, ?) on conflict (id) do update set feed_number = excluded.feed_number, quantity = excluded.quantity where @offers.feed_number < excluded.feed_number",
                            90 - c.amount)
                        == 1))
        .onGet("offer", c -> c.selectRow("offers"))
        .verifyWith(
            "ingest:12 | ingest:11 | ingest:13 | offer",
            t -> t.selectLong("offers", "quantity") == 77);
  }

  private static void addSponsoredBudget(Catalog catalog) {
    catalog
        .addFlow("sponsoredbudget", "Two services share a Redis lock around an unversioned entity")
        .seedTable("campaigns", "budget numeric(10,2) default 5")
        .onCommand("click", c -> adjustBudget(c, -c.amount))
        .onGet("campaign", c -> c.selectRow("campaigns"))
        .inService(Service.BILLING)
        .onCommand("fund", c -> adjustBudget(c, c.amount))
        .verifyWith(
            "click:35 | click:35 | fund:1000",
            t ->
                t.selectLong("campaigns", "(budget * 100)::bigint")
                    == 500 - 35 * t.countOk("click") + 1000 * t.countOk("fund"));
  }

  private static void adjustBudget(Context context, long cents) throws Exception {
    context.runLocked(
        50,
        () -> {
          Entity campaign = Entity.loadRow(context, "campaigns");
          context.require(
              campaign.addCents("budget", cents).signum() >= 0, 402, "budget_exhausted");
          context.simulateWork();
          campaign.saveAll();
        });
  }

  private static void addReadMarker(Catalog catalog) {
    catalog
        .addFlow(
            "readmarker", "GREATEST keeps a read marker monotonic despite a stale message count")
        .seedTable("markers", "read_count bigint default 0")
        .addRecordTable("messages")
        .onPost("post", c -> c.insertRecord("messages", "text", 1))
        .onPost(
            "read",
            c -> {
              long messageCount = c.countRows("messages");
              c.simulateWork();
              c.update(
                  "update @markers set read_count = greatest(read_count, ?) where id = :id",
                  messageCount);
              return Reply.ok("displayed", messageCount);
            })
        .onGet(
            "unread",
            c -> Math.max(0, c.countRows("messages") - c.selectLong("markers", "read_count")))
        .verifyWith(
            "post; read | post+15 | read+35",
            t ->
                t.selectLong("markers", "read_count")
                    == t.getValues("read", "displayed").stream()
                        .mapToLong(Long::parseLong)
                        .max()
                        .orElseThrow());
  }

  private static void addSellerTier(Catalog catalog) {
    catalog
        .addFlow(
            "sellertier",
            "A job recomputes the tier and clears the dirty flag in one versioned update")
        .seedTable(
            "sellers",
            "revenue bigint default 0, tier text default 'basic', dirty boolean default false, version bigint default 0")
        .onSql(
            "sale",
            "update @sellers set revenue = revenue + :amount, dirty = true, version = version + 1 where id = :id")
        .onGet("seller", c -> c.selectRow("sellers"))
        .inService(Service.BILLING)
        .addBatchJob(
            "select id from @sellers where dirty",
            c -> {
              Entity seller = Entity.loadRow(c, "sellers");
              c.simulateWork();
              seller
                  .fields
                  .set("tier", seller.fields.getLong("revenue") >= 1000 ? "premium" : "basic")
                  .set("dirty", false);
              // After a version conflict the row stays dirty for the next execution.
              seller.saveVersioned();
            })
        .verifyWith(
            "sale:300 | sale:300+150 | sale:300+300 | sale:300+450",
            t ->
                t.selectRow("sellers").get("tier").equals("premium")
                    && t.selectLong("sellers", "revenue") == 1200);
  }

  private static void addHandlingTime(Catalog catalog) {
    catalog
        .addFlow(
            "handlingtime",
            "A setting is replaced by the caller's absolute value, so the last writer wins")
        .seedTable("shops", "name text default 'Vintage Audio', handling_days bigint default 2")
        .onPost("configure", c -> Entity.patchColumn(c, "shops", "handling_days", c.amount))
        .onGet("estimate", c -> c.selectLong("shops", "handling_days") + 3)
        .verifyWith(
            "configure:4 | configure:5 | estimate",
            t -> Set.of(4L, 5L).contains(t.selectLong("shops", "handling_days")));
  }

  private static void addSellerOnboarding(Catalog catalog) {
    catalog
        .addFlow(
            "selleronboarding", "Each step saves its own flag, then reloads both before activation")
        .seedTable(
            "sellers",
            "identity_verified boolean default false, bank_verified boolean default false, status text default 'pending'")
        .onPost("identity", c -> completeVerification(c, "identity_verified"))
        .onGet("seller", c -> c.selectRow("sellers"))
        .inService(Service.BILLING)
        .onPost("bank", c -> completeVerification(c, "bank_verified"))
        .verifyWith("identity | bank", t -> t.selectStatus("sellers").equals("active"));
  }

  private static Document completeVerification(Context context, String column) throws Exception {
    Entity.patchColumn(context, "sellers", column, true);
    Entity seller = Entity.loadRow(context, "sellers");
    if (seller.fields.get("identity_verified").equals(true)
        && seller.fields.get("bank_verified").equals(true)) {
      seller.fields.set("status", "active");
      seller.saveChanges();
    }
    return seller.fields;
  }
}
