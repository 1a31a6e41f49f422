package shop;

import static shop.MongoShop.getCollection;
import static shop.MongoShop.parseJson;

import com.mongodb.client.MongoCollection;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.bson.Document;

/** Two requests bring the amounts 30 and 70 to one id. Every flow has a race. */
final class RaceFlows {
  private static final int FIRST_ID = 1000;

  private static void addFlow(
      String name, IntConsumer seed, MongoShop.Handler handler, IntPredicate isHarmed) {
    MongoShop.FLOWS.put(
        name,
        new MongoShop.Flow(
            id -> {
              seed.accept(id);
              return "seeded";
            },
            handler,
            isHarmed));
  }

  /** Runs {@code command} before the first round. */
  private static void defineSchema(int id, String command) {
    if (id == FIRST_ID) {
      MongoShop.database.runCommand(Document.parse(command));
    }
  }

  private static Document findById(String collection, int id) {
    return getCollection(collection).find(new Document("_id", id)).first();
  }

  /** Stands for the request's work between its read and its write. */
  private static void simulateWork() throws InterruptedException {
    Thread.sleep(120);
  }

  private static void insertAccount(String collection, int id) {
    getCollection(collection).insertOne(parseJson("{_id: %d, balance: 500, closed: false}", id));
  }

  private static boolean deposit(String source, String target, int id, int amount)
      throws InterruptedException {
    int balance = findById(source, id).getInteger("balance");
    simulateWork();
    getCollection(target)
        .updateOne(new Document("_id", id), parseJson("{$set: {balance: %d}}", balance + amount));
    return true;
  }

  private static boolean registerOnce(String collection, String path, int id)
      throws InterruptedException {
    if (getCollection(collection).countDocuments(new Document(path, id)) > 0) {
      return false;
    }
    simulateWork();
    Object value = id;
    List<String> names = List.of(path.split("[.]"));
    for (int index = names.size() - 1; index >= 0; index--) {
      value = new Document(names.get(index), value);
    }
    getCollection(collection).insertOne((Document) value);
    return true;
  }

  /** {@code query} gets a collection and the filter on its SKU. */
  private static void addSale(
      String name, BiFunction<MongoCollection<Document>, Document, Document> query) {
    addFlow(
        name,
        id -> getCollection(name).insertOne(parseJson("{_id: %d, sku: 'S%d', stock: 1}", id, id)),
        (id, amount) -> {
          Document product = query.apply(getCollection(name), new Document("sku", "S" + id));
          if (product.getInteger("stock") < 1) {
            return false;
          }
          simulateWork();
          getCollection(name)
              .updateOne(new Document("_id", product.get("_id")), parseJson("{$inc: {stock: -1}}"));
          return true;
        },
        id -> findById(name, id).getInteger("stock") < 0);
  }

  static void addFlows() {
    addSale("found", (products, filter) -> products.find(filter).first());
    addSale(
        "aggregated",
        (products, filter) ->
            products
                .aggregate(
                    List.of(
                        new Document("$match", filter),
                        parseJson("{$addFields: {scarce: {$lt: ['$stock', 5]}}}")))
                .first());
    addFlow(
        "plain",
        id -> insertAccount("plain", id),
        (id, amount) -> deposit("plain", "plain", id, amount),
        id -> findById("plain", id).getInteger("balance") != 600);
    addFlow(
        "view",
        id -> {
          insertAccount("accounts", id);
          defineSchema(
              id,
              "{create: 'open_accounts', viewOn: 'accounts', pipeline: [{$match: {closed: false}}]}");
        },
        (id, amount) -> deposit("open_accounts", "accounts", id, amount),
        id -> findById("accounts", id).getInteger("balance") != 600);
    addFlow(
        "deep",
        id -> {},
        (id, amount) -> registerOnce("deep", "data.order.customer.id", id),
        id -> getCollection("deep").countDocuments(new Document("data.order.customer.id", id)) > 1);
    addFlow(
        "shallow",
        id -> {},
        (id, amount) -> registerOnce("shallow", "order.customer.id", id),
        id -> getCollection("shallow").countDocuments(new Document("order.customer.id", id)) > 1);

    addFlow(
        "variant",
        id ->
            getCollection("variant")
                .insertOne(
                    parseJson(
                        "{_id: %d, variants: [{size: 'M', stock: 1}, {size: 'L', stock: 9}]}", id)),
        (id, amount) -> {
          if (findById("variant", id).getList("variants", Document.class).get(0).getInteger("stock")
              < 1) {
            return false;
          }
          simulateWork();
          getCollection("variant")
              .updateOne(
                  parseJson("{_id: %d, 'variants.size': 'M'}", id),
                  parseJson("{$inc: {'variants.$.stock': -1}}"));
          return true;
        },
        id ->
            findById("variant", id).getList("variants", Document.class).get(0).getInteger("stock")
                < 0);

    addFlow(
        "embedded",
        id ->
            getCollection("embedded")
                .insertOne(parseJson("{_id: %d, variants: {M: {stock: 1}, L: {stock: 9}}}", id)),
        (id, amount) -> {
          if (findById("embedded", id).getEmbedded(List.of("variants", "M", "stock"), Integer.class)
              < 1) {
            return false;
          }
          simulateWork();
          getCollection("embedded")
              .updateOne(new Document("_id", id), parseJson("{$inc: {'variants.M.stock': -1}}"));
          return true;
        },
        id ->
            findById("embedded", id).getEmbedded(List.of("variants", "M", "stock"), Integer.class)
                < 0);
  }
}
