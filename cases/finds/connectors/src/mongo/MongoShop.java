package shop;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.bson.Document;

/**
 * Serves {@code /FLOW/run/ID?amount=N}. An instance with an argument runs without the agent or
 * jobs, initiates the replica set, and serves {@code /FLOW/seed/ID} and {@code /FLOW/audit/ID}.
 */
public final class MongoShop {
  static final Map<String, Flow> FLOWS = new LinkedHashMap<>();
  static MongoClient client;
  static MongoDatabase database;

  interface Handler {
    /** Returns false to refuse the request. */
    boolean handleRequest(int id, int amount) throws Exception;
  }

  /** {@code seed} returns the flow's secret, if it has one. */
  record Flow(IntFunction<String> seed, Handler handler, IntPredicate isHarmed) {}

  public static void main(String[] arguments) throws Exception {
    String address = "127.0.0.1:" + System.getenv("MONGO_PORT");
    if (arguments.length > 0) {
      initiateReplicaSet(address);
    }
    client = MongoClients.create("mongodb://" + address + "/?replicaSet=shop");
    database = client.getDatabase("shop");
    SecretFlows.addFlows();
    RaceFlows.addFlows();
    CheckoutFlows.addFlows();
    RepairFlows.addFlows(arguments.length == 0);
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress("127.0.0.1", Integer.parseInt(System.getenv("SHOP_PORT"))), 64);
    server.setExecutor(Executors.newCachedThreadPool());
    server.createContext("/", MongoShop::handleExchange);
    server.start();
  }

  private static void initiateReplicaSet(String address) {
    try (MongoClient direct =
        MongoClients.create("mongodb://" + address + "/?directConnection=true")) {
      direct
          .getDatabase("admin")
          .runCommand(
              parseJson(
                  "{replSetInitiate: {_id: 'shop', members: [{_id: 0, host: '%s'}]}}", address));
    }
  }

  static MongoCollection<Document> getCollection(String name) {
    return database.getCollection(name);
  }

  static Document parseJson(String format, Object... values) {
    return Document.parse(format.formatted(values));
  }

  private static void handleExchange(HttpExchange exchange) throws IOException {
    String[] segments = exchange.getRequestURI().getPath().split("/");
    Flow flow = FLOWS.getOrDefault(segments[1] + "/" + segments[2], FLOWS.get(segments[1]));
    int id = Integer.parseInt(segments[3]);
    int status = 200;
    String body = "done";
    exchange.getRequestBody().readAllBytes();
    try {
      switch (segments[2]) {
        case "seed" -> body = flow.seed().apply(id);
        case "audit" -> body = flow.isHarmed().test(id) ? "harmed" : "intact";
        default -> {
          if (!flow.handler()
              .handleRequest(
                  id,
                  Integer.parseInt(
                      exchange.getRequestURI().getQuery().substring("amount=".length())))) {
            status = 409;
            body = "refused";
          }
        }
      }
    } catch (Exception failure) {
      failure.printStackTrace();
      status = 500;
      body = failure.getClass().getName();
    }
    exchange.sendResponseHeaders(status, body.length());
    exchange.getResponseBody().write(body.getBytes());
    exchange.close();
  }
}
