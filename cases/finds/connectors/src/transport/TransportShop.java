package shop;

import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.ReplaceOptions;
import com.mongodb.connection.TransportSettings;
import com.sun.net.httpserver.HttpServer;
import io.netty.buffer.PooledByteBufAllocator;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import org.bson.Document;

/**
 * Stores one cart for each request, through the synchronous driver on Netty's transport. {@code
 * /memory} returns Netty's direct bytes.
 */
public final class TransportShop {
  public static void main(String[] arguments) throws Exception {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    MongoClientSettings settings =
        MongoClientSettings.builder()
            .applyConnectionString(
                new ConnectionString("mongodb://127.0.0.1:" + System.getenv("MONGO_PORT")))
            .transportSettings(TransportSettings.nettyBuilder().build())
            .build();
    MongoCollection<Document> carts =
        MongoClients.create(settings).getDatabase("shop").getCollection("carts");
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress("127.0.0.1", Integer.parseInt(System.getenv("SHOP_PORT"))), 64);
    server.setExecutor(Executors.newFixedThreadPool(8));
    server.createContext(
        "/",
        exchange -> {
          String path = exchange.getRequestURI().getPath();
          int status = 200;
          try {
            if (path.startsWith("/cart/")) {
              Document id = new Document("_id", Integer.parseInt(path.substring(6)));
              carts.find(id).first();
              carts.replaceOne(
                  id, new Document("note", "gift wrap"), new ReplaceOptions().upsert(true));
            }
          } catch (RuntimeException | OutOfMemoryError failure) {
            System.err.println(failure);
            status = 500;
          }
          byte[] body =
              Long.toString(PooledByteBufAllocator.DEFAULT.metric().usedDirectMemory()).getBytes();
          exchange.sendResponseHeaders(status, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
  }
}
