package shop.set5;

import java.time.Instant;
import java.util.UUID;
import shop.Catalog;
import shop.Document;

/** Correct flows of forums, votes, invitations and accounts. */
final class CommunityFlows {
  private CommunityFlows() {}

  static void registerFlows(Catalog catalog) {
    addUniqueUpvote(catalog);
    addArticleFavorite(catalog);
    addLikeToggle(catalog);
    addPollResults(catalog);
    addVersionedInvitation(catalog);
    addInvitationLinkUses(catalog);
    addInvitationRevocation(catalog);
    addTopicLastReply(catalog);
    addAtomicTopicViews(catalog);
    addCommentModeration(catalog);
    addNotificationRead(catalog);
    addTagFindOrCreate(catalog);
    addAccountActivation(catalog);
    addRegistrationCascade(catalog);
    addConcurrentLogins(catalog);
    addSerializedRoleAssignment(catalog);
    addWikiRevisions(catalog);
    addProfileForm(catalog);
    addReportThreshold(catalog);
    addCachedPermissionCheck(catalog);
  }

  private static void addUniqueUpvote(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "uniqueupvote", "An unhandled unique violation rolls back a repeated vote's score"),
            Option.SESSION_TOKENS,
            Option.SERVER_ERRORS,
            Option.DATABASE_CLOCK)
        .addRoot("answers", "score bigint default 3, reputation bigint default 30")
        .addChildren("votes", "direction bigint, unique (parent_id, created_by)")
        .onTransaction(
            "vote",
            s -> {
              s.findRoot();
              s.require(s.countWhere("votes", "created_by = :user") == 0, "already_voted");
              s.updateRoot("score = score + 1, reputation = reputation + 10");
              return s.persistChild("votes", "direction", 1);
            })
        .verifyRoot("vote | vote", "score = 4 and reputation = 40");
  }

  private static void addArticleFavorite(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "articlefavorite",
                "A favorite ignores conflicts, and its response counts the visible favorites"))
        .addRoot(
            "articles",
            "slug text default 'spring-tips', title text default 'Spring tips', body text default 'Use constructor injection'")
        .addChildren("favorites", "unique (parent_id, created_by)")
        .onTransaction(
            "favorite",
            s -> {
              Document article = s.findRoot();
              s.update(
                  "insert into @favorites (parent_id, created_by) values (:id, :user)"
                      + " on conflict do nothing");
              return article
                  .set("favorited", true)
                  .set("favoritesCount", s.countWhere("favorites", "true"));
            })
        .verifyWith("favorite | favorite; favorite", t -> t.countRows("favorites") == 2);
  }

  private static void addLikeToggle(Catalog catalog) {
    new Application(
            catalog.addFlow("liketoggle", "Two toggles under a post's lock cancel each other"),
            Option.SESSION_TOKENS,
            Option.RESULT_CODES)
        .addRoot("posts", "like_count bigint default 0")
        .addChildren("likes", "kind text default 'LIKE'")
        .onTransaction(
            "toggle",
            s -> {
              Document post = s.lockRoot();
              var likes = s.findAll("likes", "created_by = :user");
              if (likes.isEmpty()) {
                s.persistChild("likes");
                return post.incrementField("like_count", 1);
              }
              likes.get(0).set("deleted", true);
              return post.incrementField("like_count", -1);
            })
        .verifyRoot(
            "toggle | toggle",
            "like_count = 0",
            t ->
                t.queryLong("select count(*) from @likes where parent_id = :id and not deleted")
                    == 0);
  }

  private static void addPollResults(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "pollresults", "A vote responds with results that a join counts from the ballots"),
            Option.EAGER_CHILDREN)
        .addRoot("polls", "question text default 'Tabs or spaces', status text default 'OPEN'")
        .addChildren("choices", "number bigint")
        .seedRows("choices", "number", "1", "2")
        .addChildren("ballots", "choice_id bigint, unique (parent_id, created_by)")
        .onTransaction(
            "vote",
            s -> {
              Document poll = s.findRoot();
              s.require(poll.hasStatus("OPEN"), "closed");
              s.persistChild(
                  "ballots", "choice_id", s.findFirst("choices", "number = :amount").get("id"));
              return poll.set(
                  "results",
                  s.queryDocuments(
                      "select c.number, count(b.id) as votes from @choices c"
                          + " left join @ballots b on b.choice_id = c.id"
                          + " where c.parent_id = :id group by c.number order by c.number"));
            })
        .verifyWith("vote:1 | vote:2 | vote:2", t -> t.countRows("ballots") == 3);
  }

  private static void addVersionedInvitation(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "versionedinvitation",
                "An invitation's version conflict rolls back the second membership"),
            Option.UUID_KEYS,
            Option.OPERATION_LOG)
        .addRoot(
            "invitations",
            "status text default 'PENDING', role text default 'EDITOR', accepted_by text, version bigint default 0")
        .addChildren("members", "role text")
        .onTransaction(
            "accept",
            s -> {
              Document invitation = s.findRoot();
              s.require(invitation.hasStatus("PENDING"), 410, "already_used");
              s.persistChild("members", "role", invitation.get("role"));
              return invitation.set("status", "ACCEPTED").set("accepted_by", s.user);
            })
        .verifyWith("accept | accept", t -> t.countRows("members") == 1);
  }

  private static void addInvitationLinkUses(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "invitationlinkuses",
                "A conditional increment limits the uses of an invitation link"),
            Option.RESULT_CODES,
            Option.DATABASE_CLOCK)
        .addRoot("links", "uses bigint default 0, max_uses bigint default 2")
        .addChildren("members", "role text default 'MEMBER', unique (parent_id, created_by)")
        .onTransaction(
            "join",
            s -> {
              Document link = s.findRoot();
              s.require(link.getLong("uses") < link.getLong("max_uses"), "link_exhausted");
              Document member = s.persistChild("members");
              s.require(s.updateRootIf("uses = uses + 1", "uses < max_uses"), "link_exhausted");
              return member;
            })
        .verifyRoot("join | join | join", "uses = 2", t -> t.countRows("members") == 2);
  }

  private static void addInvitationRevocation(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "invitationrevocation",
                "A row lock decides between accepting and revoking an invitation"),
            Option.SERVER_ERRORS)
        .addRoot("invitations", "status text default 'PENDING'")
        .addChildren("members", "role text default 'VIEWER'")
        .onTransaction(
            "accept",
            s -> {
              Document invitation = s.lockRoot();
              s.require(invitation.hasStatus("PENDING"), "not_pending");
              s.persistChild("members");
              return invitation.set("status", "ACCEPTED");
            })
        .onTransaction(
            "revoke",
            s -> {
              Document invitation = s.lockRoot();
              s.require(invitation.hasStatus("PENDING"), "not_pending");
              return invitation.set("deleted", true);
            })
        .verifyRoot(
            "accept | revoke", "deleted <> exists (select 1 from @members where parent_id = :id)");
  }

  private static void addTopicLastReply(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "topiclastreply",
                "Replies increment a counter atomically and update the topic's activity time"),
            Option.DYNAMIC_UPDATE,
            Option.DATABASE_CLOCK)
        .addRoot(
            "topics",
            "title text default 'Setup', reply_count bigint default 0, replied_at timestamptz, last_reply_id bigint")
        .addChildren("replies", "body text")
        .addChildren("notifications", "reply_id bigint")
        .onTransaction(
            "reply",
            s -> {
              s.findRoot();
              Document reply = s.persistChild("replies", "body", "Answer " + s.amount);
              s.updateRoot(
                  "reply_count = reply_count + 1, replied_at = greatest(replied_at, now()),"
                      + " last_reply_id = greatest(last_reply_id, ?)",
                  reply.get("id"));
              s.persistChild("notifications", "reply_id", reply.get("id"));
              return reply;
            })
        .verifyRoot(
            "reply:1 | reply:2",
            "reply_count = 2 and last_reply_id = (select max(id) from @replies where parent_id = :id)");
  }

  private static void addAtomicTopicViews(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "atomictopicviews",
                "A GET increments views in SQL and echoes its own estimate while the author edits"),
            Option.DYNAMIC_UPDATE)
        .addRoot("topics", "body text default 'Draft', views bigint default 17")
        .onTransaction("edit", s -> s.findRoot().set("body", "Corrected instructions"))
        .onGet(
            "read",
            s -> {
              Document topic = s.findRoot();
              s.simulateWork();
              s.updateRoot("views = views + 1");
              return Document.of(topic).incrementField("views", 1);
            })
        .verifyRoot("edit | read | read+25", "body <> 'Draft' and views = 20");
  }

  private static void addCommentModeration(Catalog catalog) {
    new Application(
            catalog.addFlow("commentmoderation", "Two moderators soft-delete the same comment"),
            Option.OPERATION_LOG,
            Option.RESULT_CODES)
        .addRoot("posts", "title text default 'Rules'")
        .addChildren("comments", "body text")
        .seedRows("comments", "body", "'Spam'", "'Thanks'")
        .onTransaction(
            "remove",
            s -> {
              s.findRoot();
              s.findAll("comments", "body = 'Spam'")
                  .forEach(comment -> comment.set("deleted", true));
              return Document.of("removed", true);
            })
        .verifyWith(
            "remove | remove",
            t ->
                t.queryLong("select count(*) from @comments where parent_id = :id and not deleted")
                    == 1);
  }

  private static void addNotificationRead(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "notificationread",
                "Marking one and all notifications as read writes the same status"),
            Option.SESSION_TOKENS,
            Option.EAGER_CHILDREN)
        .addRoot("users", "locale text default 'en'")
        .addChildren(
            "notifications", "number bigint, status text default 'UNREAD', read_at timestamptz")
        .seedRows("notifications", "number", "1", "2", "3")
        .onTransaction(
            "readall",
            s -> {
              s.findRoot();
              s.findAll("notifications", "status = 'UNREAD'")
                  .forEach(
                      row -> row.set("status", "READ").set("read_at", Instant.now().toString()));
              return Document.of("unread", 0);
            })
        .onTransaction(
            "read",
            s ->
                s.findFirst("notifications", "number = :amount")
                    .set("status", "READ")
                    .set("read_at", Instant.now().toString()))
        .verifyWith(
            "readall | read:2",
            t ->
                t.queryLong(
                        "select count(*) from @notifications where parent_id = :id and status = 'READ'")
                    == 3);
  }

  private static void addTagFindOrCreate(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "tagfindorcreate",
                "Two articles share a new tag after a unique violation is retried"),
            Option.RETRY)
        .addRoot("blogs", "name text default 'Engineering'")
        .addChildren("tags", "name text, unique (parent_id, name)")
        .addChildren("articles", "title text, tag_id bigint")
        .onTransaction(
            "publish",
            s -> {
              s.findRoot();
              var tags = s.findAll("tags", "name = 'java'");
              Document tag = tags.isEmpty() ? s.persistChild("tags", "name", "java") : tags.get(0);
              return s.persistChild(
                      "articles", "title", "Part " + s.amount, "tag_id", tag.get("id"))
                  .set("tag", tag);
            })
        .verifyWith(
            "publish:1 | publish:2",
            t -> t.countRows("articles") == 2 && t.countDistinct("publish", "tag_id") == 1);
  }

  private static void addAccountActivation(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "accountactivation", "Two clicks on an activation link clear the same key"))
        .addRoot(
            "users",
            "status text default 'INACTIVE', activation_key bigint default 73915, locale text default 'en'")
        .onTransaction(
            "activate",
            s -> {
              Document account = s.findRoot();
              if (!account.hasStatus("ACTIVE")) {
                s.require(account.getLong("activation_key") == s.amount, 403, "invalid_key");
                account.set("status", "ACTIVE").set("activation_key", null);
              }
              return account;
            })
        .verifyRoot(
            "activate:73915 | activate:73915", "status = 'ACTIVE' and activation_key is null");
  }

  private static void addRegistrationCascade(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "registrationcascade",
                "A duplicate username gives status 500 and rolls back its profile"),
            Option.SERVER_ERRORS,
            Option.UUID_KEYS)
        .addRoot("realms", "default_role text default 'USER'")
        .addChildren("profiles", "locale text default 'en'")
        .addChildren(
            "users", "username text, salt text, profile_id uuid, unique (parent_id, username)")
        .addChildren("grants", "user_id uuid, role text")
        .onTransaction(
            "register",
            s -> {
              Document realm = s.findRoot();
              s.require(s.countWhere("users", "username = 'editor'") == 0, "username_taken");
              Document profile = s.persistChild("profiles");
              Document account =
                  s.persistChild(
                      "users",
                      "username",
                      "editor",
                      "salt",
                      UUID.randomUUID().toString(),
                      "profile_id",
                      profile.get("id"));
              s.persistChild(
                  "grants", "user_id", account.get("id"), "role", realm.get("default_role"));
              return account;
            })
        .verifyWith(
            "register | register",
            t ->
                t.countRows("users") == 1
                    && t.countRows("profiles") == 1
                    && t.countRows("grants") == 1);
  }

  private static void addConcurrentLogins(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "concurrentlogins",
                "Two logins save the whole user with a new login time and issue separate tokens"),
            Option.RESULT_CODES,
            Option.UUID_KEYS)
        .addRoot(
            "users",
            "username text default 'reader', status text default 'ACTIVE', login_at timestamptz, login_device bigint")
        .addChildren(
            "tokens", "device bigint, expires_at timestamptz default now() + interval '30 days'")
        .onTransaction(
            "signin",
            s -> {
              Document account = s.findRoot();
              s.require(account.hasStatus("ACTIVE"), "disabled");
              account.set("login_at", Instant.now().toString()).set("login_device", s.amount);
              return Document.of(
                  "token", s.persistChild("tokens", "device", s.amount).get("id"), "user", account);
            })
        .verifyRoot(
            "signin:1 | signin:2", "login_device in (1, 2)", t -> t.countRows("tokens") == 2);
  }

  private static void addSerializedRoleAssignment(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "serializedroleassignment",
                "Updating the user first serializes delete-then-insert role replacements"),
            Option.OPERATION_LOG,
            Option.RESULT_CODES)
        .addRoot("users", "username text default 'clerk'")
        .addChildren("grants", "role_id bigint")
        .seedRows("grants", "role_id", "1")
        .onTransaction(
            "assign",
            s -> {
              s.findRoot();
              s.updateRoot("updated_by = :user");
              s.update("delete from @grants where parent_id = :id");
              s.persistChild("grants", "role_id", 100);
              return s.persistChild("grants", "role_id", s.amount);
            })
        .verifyWith("assign:2 | assign:3", t -> t.countRows("grants") == 2);
  }

  private static void addWikiRevisions(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "wikirevisions",
                "A unique revision number rejects the second whole-row save of a page"),
            Option.EAGER_CHILDREN)
        .addRoot("pages", "body text default 'Start', revision bigint default 1")
        .addChildren("revisions", "number bigint, body text, unique (parent_id, number)")
        .onTransaction(
            "edit",
            s -> {
              Document page =
                  s.findRoot().incrementField("revision", 1).set("body", "Text " + s.amount);
              s.persistChild("revisions", "number", page.get("revision"), "body", page.get("body"));
              return page;
            })
        .verifyRoot(
            "edit:5 | edit:6",
            "body = (select body from @revisions where parent_id = :id order by number desc limit 1)");
  }

  private static void addProfileForm(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "profileform",
                "A form replaces every editable column, so the last submission wins whole"),
            Option.SESSION_TOKENS,
            Option.DATABASE_CLOCK)
        .addRoot(
            "profiles",
            "display_name text default 'Reader', biography text default 'None', locale text default 'en'")
        .onTransaction(
            "save",
            s ->
                s.findRoot()
                    .set("display_name", "Name " + s.amount)
                    .set("biography", "Biography " + s.amount))
        .verifyRoot("save:1 | save:2", "right(display_name, 1) = right(biography, 1)");
  }

  private static void addReportThreshold(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "reportthreshold",
                "A versioned report count hides a post and opens one moderation case"),
            Option.RETRY,
            Option.RESULT_CODES)
        .addRoot(
            "posts",
            "report_count bigint default 1, status text default 'VISIBLE', version bigint default 0")
        .addChildren("reports", "reason text default 'SPAM', unique (parent_id, created_by)")
        .addChildren("cases", "status text default 'OPEN'")
        .onTransaction(
            "report",
            s -> {
              Document post = s.findRoot().incrementField("report_count", 1);
              if (post.getLong("report_count") >= 3 && post.hasStatus("VISIBLE")) {
                post.set("status", "HIDDEN");
                s.persistChild("cases");
              }
              return s.persistChild("reports");
            })
        .verifyRoot(
            "report | report | report",
            "report_count = 4 and status = 'HIDDEN'",
            t -> t.countRows("cases") == 1);
  }

  private static void addCachedPermissionCheck(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "cachedpermissioncheck",
                "Concurrent requests fill the same user and role caches before they post"),
            Option.SESSION_TOKENS,
            Option.OPERATION_LOG)
        .addRoot("users", "username text default 'author', status text default 'ACTIVE'")
        .addChildren("roles", "name text")
        .seedRows("roles", "name", "'AUTHOR'")
        .addChildren("posts", "author text, title text")
        .onTransaction(
            "post",
            s -> {
              Document author = s.findCachedRoot();
              s.require(!s.findCachedList("roles").getList("items").isEmpty(), 403, "forbidden");
              return s.persistChild(
                  "posts", "author", author.get("username"), "title", "Post " + s.amount);
            })
        .verifyWith("post:1 | post:2", t -> t.countRows("posts") == 2);
  }
}
