package shop.set5;

import java.time.Instant;
import shop.Catalog;
import shop.Document;
import shop.Service;

/** Race bugs in forums, votes, invitations and accounts. */
final class CommunityBugFlows {
  private CommunityBugFlows() {}

  static void registerFlows(Catalog catalog) {
    addAnswerUpvote(catalog);
    addElectionTally(catalog);
    addInvitationCode(catalog);
    addLoginRevertsPassword(catalog);
    addViewRevertsEdit(catalog);
    addBountyAward(catalog);
    addNullableUniqueKey(catalog);
    addDepartmentCycle(catalog);
    addCachedRoleList(catalog);
    addCourseWithdrawal(catalog);
    addRoleReplacement(catalog);
    addVerificationPut(catalog);
  }

  private static void addAnswerUpvote(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "answerupvote", "One member's vote is stored twice and awards reputation twice"),
            Option.SESSION_TOKENS,
            Option.DATABASE_CLOCK)
        .addRoot("answers", "score bigint default 3, reputation bigint default 30")
        .addChildren("votes", "direction bigint")
        .onTransaction(
            "vote",
            s -> {
              s.findRoot();
              s.require(s.countWhere("votes", "created_by = :user") == 0, "already_voted");
              s.persistChild("votes", "direction", 1);
              s.updateRoot("score = score + 1, reputation = reputation + 10");
              return s.findRoot();
            })
        .verifyRoot("vote | vote", "score = 4");
  }

  private static void addElectionTally(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "electiontally", "Two ballots are stored, but the candidate's tally counts one"),
            Option.EAGER_CHILDREN)
        .addRoot("elections", "status text default 'OPEN'")
        .addChildren("candidates", "number bigint, amount bigint default 0")
        .seedRows("candidates", "number", "1", "2")
        .addChildren("ballots", "candidate bigint, unique (parent_id, created_by)")
        .onTransaction(
            "vote",
            s -> {
              s.require(s.findRoot().hasStatus("OPEN"), "closed");
              s.findFirst("candidates", "number = :amount").incrementField("amount", 1);
              return s.persistChild("ballots", "candidate", s.amount);
            })
        .verifyWith("vote:2 | vote:2", t -> t.sumRecords("candidates") == 2);
  }

  private static void addInvitationCode(Catalog catalog) {
    new Application(
            catalog.addFlow("invitationcode", "A single-use invitation admits two users"),
            Option.UUID_KEYS,
            Option.OPERATION_LOG)
        .addRoot(
            "invitations",
            "status text default 'PENDING', role text default 'EDITOR', accepted_by text, expires_at timestamptz default now() + interval '7 days'")
        .addChildren("members", "role text")
        .onTransaction(
            "accept",
            s -> {
              Document invitation = s.findRoot();
              s.require(invitation.hasStatus("PENDING"), "already_used");
              s.require(
                  Instant.parse(invitation.getString("expires_at")).isAfter(Instant.now()),
                  "expired");
              invitation.set("status", "ACCEPTED").set("accepted_by", s.user);
              return s.persistChild("members", "role", invitation.get("role"));
            })
        .verifyWith("accept | accept", t -> t.countRows("members") == 1);
  }

  private static void addLoginRevertsPassword(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "loginrevertspassword", "Recording a login writes back the previous password hash"))
        .addRoot(
            "users",
            "password_hash text default 'hash-1', login_at timestamptz, locale text default 'en'")
        .addChildren("logins", "channel text")
        .onTransaction(
            "reset",
            s -> {
              s.findRoot().set("password_hash", "hash-" + s.amount);
              return Document.of("changed", true);
            })
        .onTransaction(
            "signin",
            s -> {
              Document account = s.findRoot();
              s.persistChild("logins", "channel", "WEB");
              return account.set("login_at", Instant.now().toString());
            })
        .verifyRoot("reset:2 | signin+20", "password_hash = 'hash-2'");
  }

  private static void addViewRevertsEdit(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "viewrevertsedit", "A GET that saves a view count reverts the author's edit"),
            Option.DATABASE_CLOCK)
        .addRoot(
            "topics",
            "title text default 'Setup', body text default 'Draft', views bigint default 17")
        .onTransaction("edit", s -> s.findRoot().set("body", "Corrected instructions"))
        .onGet(
            "read",
            s -> {
              Document topic = s.findRoot().incrementField("views", 1);
              s.simulateWork();
              s.flushEntities();
              return topic;
            })
        .verifyRoot("edit | read+25", "body <> 'Draft'");
  }

  private static void addBountyAward(Catalog catalog) {
    new Application(
            catalog.addFlow("bountyaward", "One bounty is awarded to two answers"),
            Option.RESULT_CODES)
        .addRoot("questions", "bounty bigint default 500, status text default 'OPEN'")
        .addChildren("answers", "number bigint, amount bigint default 0")
        .seedRows("answers", "number", "1", "2")
        .onTransaction(
            "award",
            s -> {
              Document question = s.findRoot();
              s.require(question.hasStatus("OPEN"), "already_awarded");
              question.set("status", "SOLVED");
              return s.findFirst("answers", "number = :amount")
                  .incrementField("amount", question.getLong("bounty"));
            })
        .verifyWith("award:1 | award:2", t -> t.sumRecords("answers") == 500);
  }

  private static void addNullableUniqueKey(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "nullableuniquekey",
                "A unique key includes a null deletion time, so one username registers twice"),
            Option.SERVER_ERRORS)
        .addRoot("realms", "registration text default 'OPEN'")
        .addChildren(
            "users",
            "username text, deleted_at timestamptz, unique (parent_id, username, deleted_at)")
        .onTransaction(
            "register",
            s -> {
              s.findRoot();
              s.require(s.countWhere("users", "username = 'editor'") == 0, "username_taken");
              return s.persistChild("users", "username", "editor");
            })
        .verifyWith("register | register", t -> t.countRows("users") == 1);
  }

  private static void addDepartmentCycle(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "departmentcycle",
                "Two moves each pass the ancestor check and make a cycle of departments"),
            Option.OPERATION_LOG,
            Option.RESULT_CODES)
        .addRoot("companies", "name text default 'Retail'")
        .addChildren("departments", "number bigint, superior bigint default 0")
        .seedRows("departments", "number", "1", "2")
        .onTransaction(
            "move",
            s -> {
              s.findRoot();
              Document department = s.findFirst("departments", "number = :amount");
              Document target = s.findFirst("departments", "number <> :amount");
              s.require(target.getLong("superior") != s.amount, "cycle");
              return department.set("superior", target.get("number"));
            })
        .verifyWith(
            "move:1 | move:2",
            t ->
                t.queryLong(
                        "select count(*) from @departments where parent_id = :id and superior = 0")
                    == 1);
  }

  private static void addCachedRoleList(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "cachedrolelist",
                "A cached list keeps a soft-deleted administrator role for a day"))
        .addRoot("users", "username text default 'operator'")
        .addChildren("roles", "name text")
        .seedRows("roles", "name", "'ADMIN'", "'VIEWER'")
        .onGet("permissions", s -> s.findCachedList("roles"))
        .onTransaction(
            "revoke",
            s -> {
              s.findRoot();
              s.evictAfterCommit("roles");
              return s.findFirst("roles", "name = 'ADMIN'").set("deleted", true);
            })
        .verifyWith(
            "revoke | permissions+35",
            t -> t.fetchDocument("permissions").getList("items").size() == 1);
  }

  private static void addCourseWithdrawal(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "coursewithdrawal", "A repeated soft delete frees two seats for one enrollment"),
            Option.SESSION_TOKENS,
            Option.DYNAMIC_UPDATE)
        .addRoot("courses", "free_seats bigint default 0")
        .addChildren("enrollments", "term text")
        .seedRows("enrollments", "term", "'SPRING'")
        .onTransaction(
            "withdraw",
            s -> {
              s.findRoot();
              Document enrollment = s.findFirst("enrollments", "true");
              s.updateRoot("free_seats = free_seats + 1");
              return enrollment.set("deleted", true);
            })
        .verifyRoot("withdraw | withdraw", "free_seats = 1");
  }

  private static void addRoleReplacement(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "rolereplacement",
                "Two delete-then-insert replacements leave a user with both exclusive roles"),
            Option.OPERATION_LOG)
        .addRoot("users", "username text default 'clerk'")
        .addChildren("grants", "role_id bigint")
        .seedRows("grants", "role_id", "1")
        .onTransaction(
            "assign",
            s -> {
              s.findRoot();
              s.update("delete from @grants where parent_id = :id");
              return s.persistChild("grants", "role_id", s.amount);
            })
        .verifyWith("assign:2 | assign:3", t -> t.countRows("grants") == 1);
  }

  private static void addVerificationPut(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "verificationput",
                "Two services put back a customer, and one verification is lost"))
        .addRoot(
            "customers",
            "email_status text default 'PENDING', identity_status text default 'PENDING', country text default 'PT'")
        .addReplaceEndpoint()
        .inService(Service.ORDERS)
        .onPost("email", s -> s.putRoot(s.fetchRoot().set("email_status", "VERIFIED")))
        .inService(Service.BILLING)
        .onPost("identity", s -> s.putRoot(s.fetchRoot().set("identity_status", "VERIFIED")))
        .verifyRoot(
            "email | identity", "email_status = 'VERIFIED' and identity_status = 'VERIFIED'");
  }
}
