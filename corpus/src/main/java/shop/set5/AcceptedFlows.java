package shop.set5;

import java.sql.Timestamp;
import java.time.Instant;
import shop.Catalog;
import shop.Document;

/** Races whose consequences the applications tolerate. */
final class AcceptedFlows {
  private AcceptedFlows() {}

  static void registerFlows(Catalog catalog) {
    addBlogHits(catalog);
    addForumLastSeen(catalog);
    addBrowseFootprint(catalog);
    addSidebarTopics(catalog);
    addKeywordPopularity(catalog);
  }

  private static void addBlogHits(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "bloghits", "A selective update of an approximate hit count can lose a hit"),
            Option.DYNAMIC_UPDATE)
        .addRoot("posts", "title text default 'Release notes', hits bigint default 840")
        .onGet(
            "read",
            s -> {
              Document post = s.findRoot().incrementField("hits", 1);
              s.simulateWork();
              s.flushEntities();
              return post;
            })
        .verifyRoot("read | read", "hits = 843");
  }

  private static void addForumLastSeen(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "forumlastseen", "A displayed activity time can move back by milliseconds"),
            Option.DYNAMIC_UPDATE,
            Option.SESSION_TOKENS)
        .addRoot("members", "seen_at timestamptz")
        .addChildren("visits", "seen_at timestamptz")
        .onPost(
            "visit",
            s -> {
              Instant now = Instant.now();
              Document member = s.findRoot().set("seen_at", now.toString());
              s.persistChild("visits", "seen_at", Timestamp.from(now));
              for (int page = 0; page < s.amount; page++) {
                s.simulateWork();
              }
              s.flushEntities();
              return member;
            })
        .verifyRoot(
            "visit:2 | visit+20",
            "seen_at = (select max(seen_at) from @visits where parent_id = :id)");
  }

  private static void addBrowseFootprint(Catalog catalog) {
    new Application(
            catalog.addFlow("browsefootprint", "A browsing history can list one product twice"),
            Option.SESSION_TOKENS,
            Option.RESULT_CODES)
        .addRoot("members", "level text default 'BASIC'")
        .addChildren("footprints", "product bigint")
        .onTransaction(
            "browse",
            s -> {
              Document member = s.findRoot();
              if (s.countWhere("footprints", "product = :amount") == 0) {
                s.persistChild("footprints", "product", s.amount);
              }
              return member;
            })
        .verifyWith("browse:31 | browse:31", t -> t.countRows("footprints") == 1);
  }

  private static void addSidebarTopics(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "sidebartopics", "A sidebar of recent topics can omit one for its ten-second TTL"))
        .addRoot("boards", "name text default 'General'")
        .addChildren("topics", "title text")
        .onGet(
            "sidebar",
            s ->
                Document.parseJson(
                    s.getCached(
                        "sidebar",
                        10,
                        () -> Document.of("items", s.findAll("topics", "true")).toJson())))
        .onTransaction(
            "post",
            s -> {
              s.findRoot();
              s.evictAfterCommit("sidebar");
              return s.persistChild("topics", "title", "Welcome");
            })
        .verifyWith(
            "post | sidebar+35", t -> t.loadDocument("sidebar").getList("items").size() == 1);
  }

  private static void addKeywordPopularity(Catalog catalog) {
    new Application(
            catalog.addFlow(
                "keywordpopularity", "The popularity of a search suggestion can lose an increment"),
            Option.DYNAMIC_UPDATE,
            Option.RESULT_CODES,
            Option.DATABASE_CLOCK)
        .addRoot("keywords", "keyword text default 'kettle', popularity bigint default 312")
        .onTransaction("search", s -> s.findRoot().incrementField("popularity", 1))
        .verifyRoot("search | search", "popularity = 314");
  }
}
