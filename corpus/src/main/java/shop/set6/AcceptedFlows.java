package shop.set6;

import static shop.Operations.updateRow;
import static shop.set6.RedisCommands.appendEntry;
import static shop.set6.RedisCommands.getEntries;

import shop.Catalog;
import shop.Reply;
import shop.Service;

/** Real races whose consequences a shop tolerates. */
final class AcceptedFlows {
  private AcceptedFlows() {}

  static void registerFlows(Catalog catalog) {
    addViewerBadge(catalog);
    addSurveyPrompt(catalog);
    addErrorSamples(catalog);
    addSlowestQuery(catalog);
    addSizeGuideOpens(catalog);
  }

  private static void addViewerBadge(Catalog catalog) {
    catalog
        .addFlow("viewerbadge", "A twenty-second count of current viewers can lose a viewer")
        .inService(Service.STOREFRONT)
        .showKeys("viewers")
        .onCommand(
            "open",
            c -> {
              long count = c.getLong("viewers");
              c.simulateWork();
              c.redis.setex(c.toKey("viewers"), 20, "" + (count + 1));
            })
        .verifyWith("open | open", t -> t.getLong("viewers") == 2);
  }

  private static void addSurveyPrompt(Catalog catalog) {
    catalog
        .addFlow("surveyprompt", "A satisfaction survey can be displayed in two tabs")
        .inService(Service.STOREFRONT)
        .showKeys("shown")
        .onPost(
            "prompt",
            c -> {
              boolean visible = c.getString("shown") == null;
              c.simulateWork();
              c.redis.setex(c.toKey("shown"), 30, "true");
              return Reply.ok("visible", visible);
            })
        .verifyWith("prompt | prompt", t -> t.countDistinct("prompt", "visible") == 2);
  }

  private static void addErrorSamples(Catalog catalog) {
    catalog
        .addFlow("errorsamples", "A diagnostic list can exceed its sample limit by one")
        .onGet("samples", c -> Reply.page(getEntries(c, "samples")))
        .onCommand(
            "report",
            c -> {
              if (c.redis.llen(c.toKey("samples")) < 2) {
                c.simulateWork();
                appendEntry(c, "samples", "timeout for " + c.user);
              }
            })
        .verifyWith("report; report | report", t -> getEntries(t, "samples").size() == 2);
  }

  private static void addSlowestQuery(Catalog catalog) {
    catalog
        .addFlow("slowestquery", "A dashboard's slowest search duration can miss a maximum")
        .addEntity("statistics", "slowest_millis bigint default 0")
        .onCommand(
            "record",
            c -> {
              if (c.amount > c.selectLong("statistics", "slowest_millis")) {
                c.simulateWork();
                updateRow(c, "statistics", "slowest_millis = :amount");
              }
            })
        .verifyWith(
            "record:840 | record:310+20", t -> t.selectLong("statistics", "slowest_millis") == 840);
  }

  private static void addSizeGuideOpens(Catalog catalog) {
    catalog
        .addFlow("sizeguideopens", "An approximate count of size guide views can lose an increment")
        .addEntity("guides", "opens bigint default 120")
        .onCommand(
            "open",
            c -> {
              long count = c.selectLong("guides", "opens");
              c.simulateWork();
              updateRow(c, "guides", "opens = ?", count + 1);
            })
        .verifyWith("open | open", t -> t.selectLong("guides", "opens") == 122);
  }
}
