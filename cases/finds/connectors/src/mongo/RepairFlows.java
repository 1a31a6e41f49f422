package shop;

import static shop.MongoShop.getCollection;
import static shop.MongoShop.parseJson;

import com.mongodb.client.model.ReplaceOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.bson.Document;

/**
 * A deposit stores an entry, which is the source of truth, and refreshes a cached total without a
 * lock. Every two seconds a job recomputes each total, so a lost refresh never lasts. The flows
 * differ only in the job's commands.
 */
final class RepairFlows {
  private static void addFlow(String name, boolean schedulesJobs, Runnable job) {
    MongoShop.FLOWS.put(
        name,
        new MongoShop.Flow(
            id -> {
              getCollection(name + "_entries")
                  .insertOne(parseJson("{accountId: %d, amount: 500}", id));
              getCollection(name)
                  .replaceOne(
                      new Document("_id", id),
                      parseJson("{total: 500}"),
                      new ReplaceOptions().upsert(true));
              return "seeded";
            },
            (id, amount) -> deposit(name, id, amount),
            id -> readTotal(name, id) != 600));
    if (schedulesJobs
        && List.of(System.getenv().getOrDefault("FLOWS", "").split(",")).contains(name)) {
      Executors.newSingleThreadScheduledExecutor()
          .scheduleWithFixedDelay(job, 2, 2, TimeUnit.SECONDS);
    }
  }

  private static int readTotal(String name, int id) {
    return getCollection(name).find(new Document("_id", id)).first().getInteger("total");
  }

  private static boolean deposit(String name, int id, int amount) throws InterruptedException {
    getCollection(name + "_entries")
        .insertOne(parseJson("{accountId: %d, amount: %d}", id, amount));
    int total = readTotal(name, id);
    Thread.sleep(120);
    getCollection(name)
        .updateOne(new Document("_id", id), parseJson("{$set: {total: %d}}", total + amount));
    return true;
  }

  private static void recomputeByMerge() {
    getCollection("safemerge_entries")
        .aggregate(
            List.of(
                parseJson("{$group: {_id: '$accountId', total: {$sum: '$amount'}}}"),
                parseJson("{$merge: {into: 'safemerge'}}")))
        .toCollection();
  }

  private static void recomputeByLoop() {
    for (Document row :
        getCollection("safeloop_entries")
            .aggregate(
                List.of(parseJson("{$group: {_id: '$accountId', total: {$sum: '$amount'}}}")))
            .into(new ArrayList<>())) {
      getCollection("safeloop")
          .updateOne(
              new Document("_id", row.get("_id")),
              parseJson("{$set: {total: %d}}", row.getInteger("total")));
    }
  }

  static void addFlows(boolean schedulesJobs) {
    addFlow("safemerge", schedulesJobs, RepairFlows::recomputeByMerge);
    addFlow("safeloop", schedulesJobs, RepairFlows::recomputeByLoop);
  }
}
