package shop;

import static com.mongodb.client.model.Filters.eq;
import static com.mongodb.client.model.Updates.set;
import static shop.ShopService.*;

import com.mongodb.*;
import com.mongodb.client.*;
import java.net.InetAddress;
import java.util.*;
import org.bson.Document;

public class MongoFlows {
  /** Creates the users of the new server on the port `arguments[0]`. */
  public static void main(String[] arguments) {
    try (MongoClient client = MongoClients.create("mongodb://127.0.0.1:" + arguments[0])) {
      client
          .getDatabase("admin")
          .runCommand(
              new Document("createUser", "admin")
                  .append("pwd", "Kd4wN8sYc3Hb")
                  .append("roles", List.of("root")));
    }
    try (MongoClient client =
        MongoClients.create("mongodb://admin:Kd4wN8sYc3Hb@127.0.0.1:" + arguments[0])) {
      client
          .getDatabase("admin")
          .runCommand(
              new Document("createUser", "shop")
                  .append("pwd", "Vq7rT2mZx9Lp")
                  .append(
                      "roles", List.of(new Document("role", "readWrite").append("db", "shop"))));
    }
  }

  public static class Wallets {
    final MongoDatabase database;

    public Wallets() {
      MongoClientSettings.Builder settings =
          MongoClientSettings.builder()
              .applyConnectionString(new ConnectionString(System.getProperty("shop.mongo")));
      if (Boolean.getBoolean("shop.resolver"))
        settings.inetAddressResolver(host -> List.of(InetAddress.getByName("127.0.0.1")));
      database = MongoClients.create(settings.build()).getDatabase("shop");
    }

    public String open(String id, long amount) {
      database.getCollection(NAME).insertOne(new Document("_id", id).append("balance", amount));
      return "opened";
    }

    public String deposit(String id, long amount) {
      long balance = database.getCollection(NAME).find(eq("_id", id)).first().getLong("balance");
      sleepFor(400);
      database.getCollection(NAME).updateOne(eq("_id", id), set("balance", balance + amount));
      return "deposited";
    }

    public String read(String id, long amount) {
      return database.getCollection(NAME).find(eq("_id", id)).first().getLong("balance").toString();
    }
  }
}
