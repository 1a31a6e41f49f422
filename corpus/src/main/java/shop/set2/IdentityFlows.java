package shop.set2;

import java.sql.Connection;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import redis.clients.jedis.params.ZAddParams;
import shop.Catalog;
import shop.Document;
import shop.Reply;
import shop.Service;

/** Correct sessions, limiters, profiles and audit trails. */
final class IdentityFlows {
  private IdentityFlows() {}

  static void registerFlows(Catalog catalog) {
    addSlidingSession(catalog);
    addDevices(catalog);
    addMagicLink(catalog);
    addRotation(catalog);
    addSignup(catalog);
    addApiWindow(catalog);
    addSlidingLog(catalog);
    addLockout(catalog);
    addPreferences(catalog);
    addProfileColumns(catalog);
    addTheme(catalog);
    addPresence(catalog);
    addLastActive(catalog);
    addAuditChain(catalog);
    addConsent(catalog);
    addTeamSeats(catalog);
    addAddressBook(catalog);
    addGuestIdentity(catalog);
    addInbox(catalog);
    addOnboarding(catalog);
  }

  private static void addSlidingSession(Catalog catalog) {
    catalog
        .addFlow(
            "slidingsession", "Requests extend a session with EXPIRE, which cannot undo a logout")
        .addDocument("session", "role", "customer")
        .onGet(
            "account",
            c -> {
              var session = c.loadDocument("session");
              c.require(!session.isEmpty(), 401, "signed_out");
              c.simulateWork();
              c.redis.expire(c.toKey("session"), 1800);
              return Reply.ok(session);
            })
        .onPost("logout", c -> Reply.ok("revoked", c.redis.del(c.toKey("session"))))
        .verifyWith("account|logout+20|account", t -> !t.redis.exists(t.toKey("session")));
  }

  private static void addDevices(Catalog catalog) {
    catalog
        .addFlow("devices", "Each login adds its own session to a hash")
        .onPost(
            "login",
            c -> {
              var sessionId = UUID.randomUUID().toString();
              c.redis.hset(
                  c.toKey("sessions"),
                  sessionId,
                  Document.of("device", c.user, "signedInAt", Instant.now().toString()).toJson());
              return Reply.created(
                  "sessionId", sessionId, "activeSessions", c.redis.hlen(c.toKey("sessions")));
            })
        .onGet("sessions", c -> Reply.ok(c.redis.hgetAll(c.toKey("sessions"))))
        .verifyWith("login|login|sessions", t -> t.redis.hlen(t.toKey("sessions")) == 2);
  }

  private static void addMagicLink(Catalog catalog) {
    catalog
        .addFlow("magiclink", "GETDEL consumes a login link once")
        .addDocument("link", "purpose", "login")
        .addRecordTable("logins")
        .onPost(
            "consume",
            c -> {
              c.require(c.redis.exists(c.toKey("link")), 410, "link_used");
              c.simulateWork();
              c.require(c.redis.getDel(c.toKey("link")) != null, 410, "link_used");
              return Reply.created("loginId", c.insertRecord("logins", "link", 1));
            })
        .verifyWith("consume|consume", t -> t.countRows("logins") == 1);
  }

  private static void addRotation(Catalog catalog) {
    catalog
        .addFlow(
            "rotation", "A conditional update rotates a refresh generation, and reuse is audited")
        .addEntity("family", "generation bigint default 1")
        .addRecordTable("audit")
        .onPost(
            "refresh",
            c -> {
              var family = c.selectRow("family");
              c.simulateWork();
              boolean rotated =
                  family.getLong("generation") == c.amount
                      && c.update(
                              "update @family set generation = generation + 1, updated_at = now() where id = :id and generation = :amount")
                          == 1;
              c.insertRecord("audit", rotated ? "rotated" : "reuse", c.amount);
              c.require(rotated, 401, "generation_reused");
              return Reply.created("grantId", UUID.randomUUID().toString());
            })
        .verifyWith("refresh|refresh", t -> t.countOk("refresh") == 1 && t.countRows("audit") == 2);
  }

  private static void addSignup(Catalog catalog) {
    catalog
        .addFlow("signup", "A unique constraint backs the availability check")
        .addRecordTable("accounts", "unique (parent_id)")
        .onPost(
            "register",
            c -> {
              c.require(c.countRows("accounts") == 0, 422, "email_taken");
              c.simulateWork();
              var accountId = c.insertRecord("accounts", "customer", 0);
              c.require(accountId != null, "email_taken");
              c.callGateway("emails", 1, null);
              return Reply.created("accountId", accountId);
            })
        .verifyWith(
            "register|register", t -> t.countRows("accounts") == 1 && t.sumGateway("emails") == 1);
  }

  private static void addApiWindow(Catalog catalog) {
    catalog
        .addFlow("apiwindow", "A fixed-window limiter reports the remaining quota")
        .addRecordTable("exports")
        .onPost(
            "export",
            c -> {
              long count = c.incrementBy("window", 1);
              if (count == 1) {
                c.redis.expire(c.toKey("window"), 3600);
              }
              c.requireQuota(count <= 2);
              return Reply.accepted(
                  "exportId",
                  c.insertRecord("exports", "csv", 1),
                  "remaining",
                  2 - count,
                  "resetSeconds",
                  c.redis.ttl(c.toKey("window")));
            })
        .onGet("quota", c -> Reply.ok("used", c.getLong("window")))
        .verifyWith("export|export|export|quota", t -> t.countRows("exports") == 2);
  }

  private static void addSlidingLog(Catalog catalog) {
    catalog
        .addFlow("slidinglog", "A Lua sliding-log limiter guards text messages")
        .onPost(
            "send",
            c -> {
              c.requireQuota(
                  c.evalScript(
                          "redis.call('zremrangebyscore', KEYS[1], 0, ARGV[1] - 600000) if redis.call('zcard', KEYS[1]) >= 2 then return 0 end return redis.call('zadd', KEYS[1], ARGV[1], ARGV[2])",
                          "log",
                          System.currentTimeMillis(),
                          UUID.randomUUID().toString())
                      == 1);
              c.callGateway("messages", 1, null);
              return Reply.accepted("channel", "sms");
            })
        .onGet("usage", c -> Reply.ok("sent", c.redis.zcard(c.toKey("log"))))
        .verifyWith("send|send|send", t -> t.sumGateway("messages") == 2);
  }

  private static void addLockout(Catalog catalog) {
    catalog
        .addFlow("lockout", "Failed logins increment atomically and set an idempotent lock flag")
        .addEntity("account", "failures bigint default 0, status text default 'active'")
        .addRecordTable("audit")
        .onPost(
            "fail",
            c -> {
              long failures =
                  c.queryLong(
                      "update @account set failures = failures + 1 where id = :id returning failures");
              c.simulateWork();
              if (failures >= 2) {
                c.update(
                    "update @account set status = 'locked', updated_at = now() where id = :id");
              }
              c.insertRecord("audit", "login_failed", failures);
              return Reply.ok("failures", failures);
            })
        .onGet(
            "login",
            c -> {
              c.require(c.selectRow("account").hasStatus("active"), 423, "locked");
              return Reply.ok("allowed", true);
            })
        .verifyWith(
            "fail|fail|fail|login",
            t -> t.selectRow("account").hasStatus("locked") && t.sumRecords("audit") == 6);
  }

  private static void addPreferences(Catalog catalog) {
    catalog
        .addFlow("preferences", "WATCH protects a JSON settings document")
        .addDocument("settings", "locale", "en")
        .onPost(
            "subscribe",
            c ->
                Reply.ok(
                    c.updateDocument(
                        "settings",
                        settings -> settings.appendElement("topics", "topic-" + c.amount))))
        .verifyWith(
            "subscribe:1|subscribe:2|settings",
            t -> t.loadDocument("settings").getList("topics").size() == 2);
  }

  private static void addProfileColumns(Catalog catalog) {
    catalog
        .addFlow("profilecolumns", "Two services update separate columns and one timestamp")
        .addEntity("profile", "nickname text default 'anonymous', tier text default 'basic'")
        .onPost(
            "rename",
            c -> {
              var profile = c.selectRow("profile");
              c.simulateWork();
              c.update("update @profile set nickname = :user, updated_at = now() where id = :id");
              return Reply.ok(profile.set("nickname", c.user));
            })
        .inService(Service.BILLING)
        .onPost(
            "upgrade",
            c -> {
              var profile = c.selectRow("profile");
              c.simulateWork();
              c.update("update @profile set tier = 'plus', updated_at = now() where id = :id");
              return Reply.ok(profile.set("tier", "plus"));
            })
        .verifyWith(
            "rename|upgrade",
            t ->
                t.selectRow("profile").getString("tier").equals("plus")
                    && t.selectRow("profile").getString("nickname").startsWith("u"));
  }

  private static void addTheme(Catalog catalog) {
    catalog
        .addFlow("theme", "PUT replaces a whole document, and the last writer wins by contract")
        .addDocument("theme", "palette", 0)
        .addRecordTable("audit")
        .onPost(
            "replace",
            c -> {
              c.require(!c.loadDocument("theme").isEmpty(), 404, "unknown_theme");
              c.simulateWork();
              var theme =
                  c.saveDocument("theme", Document.of("palette", c.amount, "editor", c.user));
              c.insertRecord("audit", "replaced", c.amount);
              return Reply.ok(theme);
            })
        .verifyWith(
            "replace:3|replace:4",
            t -> t.loadDocument("theme").getLong("palette") >= 3 && t.countRows("audit") == 2);
  }

  private static void addPresence(Catalog catalog) {
    catalog
        .addFlow("presence", "Heartbeats feed a list of online support agents")
        .onPost(
            "heartbeat",
            c -> {
              c.redis.zadd(
                  c.toKey("online"),
                  System.currentTimeMillis(),
                  "agent-" + c.amount,
                  ZAddParams.zAddParams().gt());
              c.redis.zremrangeByScore(c.toKey("online"), 0, System.currentTimeMillis() - 300_000);
              return Reply.ok("online", c.redis.zcard(c.toKey("online")));
            })
        .onGet("agents", c -> Reply.page(c.redis.zrange(c.toKey("online"), 0, -1)))
        .verifyWith(
            "heartbeat:1|heartbeat:1|heartbeat:2|agents",
            t -> t.redis.zcard(t.toKey("online")) == 2);
  }

  private static void addLastActive(Catalog catalog) {
    catalog
        .addFlow("lastactive", "A throttled activity timestamp may be written twice")
        .addEntity("member", "active_at timestamptz")
        .onPost(
            "browse",
            c -> {
              if (c.queryLong(
                      "select count(*) from @member where id = :id and active_at > now() - interval '5 minutes'")
                  == 0) {
                c.simulateWork();
                c.update(
                    "update @member set active_at = greatest(active_at, now()) where id = :id");
              }
              return Reply.ok("page", "home");
            })
        .verifyWith("browse|browse", t -> !t.selectRow("member").getString("active_at").isEmpty());
  }

  private static void addAuditChain(Catalog catalog) {
    catalog
        .addFlow("auditchain", "A row lock serializes a hash-chained audit log")
        .addEntity("head", "digest text default 'genesis', length bigint default 0")
        .addRecordTable("entries")
        .onTransaction(
            "append",
            c -> {
              var head = c.lockRow("head");
              c.simulateWork();
              var entryId =
                  c.insertRecord("entries", head.getString("digest"), head.getLong("length") + 1);
              c.update(
                  "update @head set digest = md5(?), length = ?, updated_at = now() where id = :id",
                  head.getString("digest") + entryId,
                  head.getLong("length") + 1);
              return Reply.created("entryId", entryId, "previous", head.getString("digest"));
            })
        .verifyWith(
            "append|append|append",
            t -> t.sumRecords("entries") == 6 && t.countDistinct("append", "previous") == 3);
  }

  private static void addConsent(Catalog catalog) {
    catalog
        .addFlow("consent", "The consent event with the highest client sequence applies")
        .addRecordTable("events")
        .onPost(
            "record",
            c ->
                Reply.created(
                    "eventId",
                    c.insertRecord(
                        "events", c.amount % 2 == 0 ? "withdrawn" : "granted", c.amount)))
        .onGet(
            "current",
            c ->
                Reply.ok(
                    c.queryDocument(
                        "select kind from @events where parent_id = :id order by amount desc limit 1")))
        .verifyWith(
            "record:2|record:1+20",
            t -> t.getValues("current", "kind").equals(List.of("withdrawn")));
  }

  private static void addTeamSeats(Catalog catalog) {
    catalog
        .addFlow("teamseats", "SERIALIZABLE protects a count of licensed seats")
        .addRecordTable("members")
        .onTransaction(
            "invite",
            Connection.TRANSACTION_SERIALIZABLE,
            c -> {
              c.require(c.countRows("members") < 2, 402, "seat_limit");
              c.simulateWork();
              return Reply.created("memberId", c.insertRecord("members", "buyer", 1));
            })
        .verifyWith("invite|invite|invite", t -> t.countRows("members") == 2);
  }

  private static void addAddressBook(Catalog catalog) {
    catalog
        .addFlow("addressbook", "An advisory lock keeps one default address")
        .addRecordTable("addresses")
        .onTransaction(
            "add",
            c -> {
              c.queryString("select pg_advisory_xact_lock(:id)");
              c.update("update @addresses set kind = 'other' where parent_id = :id");
              c.simulateWork();
              return Reply.created("addressId", c.insertRecord("addresses", "default", c.amount));
            })
        .verifyWith(
            "add:10|add:20|addresses",
            t ->
                t.queryLong(
                        "select count(*) from @addresses where parent_id = :id and kind = 'default'")
                    == 1);
  }

  private static void addGuestIdentity(Catalog catalog) {
    catalog
        .addFlow("guestidentity", "The loser of SETNX adopts the winner's visitor id")
        .showDocument("visitor")
        .onPost(
            "identify",
            c -> {
              if (c.loadDocument("visitor").isEmpty()) {
                var visitor =
                    Document.of(
                        "visitorId",
                        UUID.randomUUID().toString(),
                        "firstSeenAt",
                        Instant.now().toString());
                c.simulateWork();
                if (c.setIfAbsent("visitor", visitor.toJson(), 86400)) {
                  return Reply.created(visitor);
                }
              }
              return Reply.ok(c.loadDocument("visitor"));
            })
        .verifyWith(
            "identify|identify|identify", t -> t.countDistinct("identify", "visitorId") == 1);
  }

  private static void addInbox(Catalog catalog) {
    catalog
        .addFlow("inbox", "Opening the inbox marks only the displayed messages as read")
        .addRecordTable("messages")
        .onPost("notify", c -> Reply.created("messageId", c.insertRecord("messages", "unread", 1)))
        .onPost(
            "open",
            c -> {
              var messages =
                  c.queryDocuments(
                      "select id from @messages where parent_id = :id and kind = 'unread'");
              c.simulateWork();
              for (var message : messages) {
                c.update(
                    "update @messages set kind = 'read' where id = ?::uuid",
                    message.getString("id"));
              }
              return Reply.page(messages);
            })
        .showQuery(
            "badge",
            "select count(*) as unread from @messages where parent_id = :id and kind = 'unread'")
        .verifyWith(
            "notify;open|notify+20",
            t ->
                t.getValues("open", "total")
                    .contains(
                        t.queryString(
                            "select count(*) from @messages where parent_id = :id and kind = 'read'")));
  }

  private static void addOnboarding(Catalog catalog) {
    catalog
        .addFlow(
            "onboarding",
            "Each step sets its bit, and any step that sees all bits completes the checklist")
        .onGet("checklist", c -> Reply.ok(c.redis.hgetAll(c.toKey("checklist"))))
        .onPost(
            "finish",
            c -> {
              c.redis.setbit(c.toKey("steps"), c.amount, true);
              c.simulateWork();
              long count = c.redis.bitcount(c.toKey("steps"));
              if (count == 3) {
                c.redis.hset(
                    c.toKey("checklist"),
                    Map.of("status", "complete", "completedAt", Instant.now().toString()));
              }
              return Reply.ok("finishedSteps", count);
            })
        .verifyWith(
            "finish:0|finish:1|finish:2",
            t -> "complete".equals(t.redis.hget(t.toKey("checklist"), "status")));
  }
}
