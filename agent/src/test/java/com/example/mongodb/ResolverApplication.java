package com.example.mongodb;

import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import java.net.InetAddress;
import java.util.List;
import org.bson.Document;

/** Inserts one document. Its argument is a URL whose host only the client's own resolver knows. */
public final class ResolverApplication {
  private ResolverApplication() {}

  public static void main(String[] arguments) {
    MongoClientSettings settings =
        MongoClientSettings.builder()
            .applyConnectionString(new ConnectionString(arguments[0]))
            .inetAddressResolver(host -> List.of(InetAddress.getLoopbackAddress()))
            .build();
    try (MongoClient client = MongoClients.create(settings)) {
      client.getDatabase("resolved").getCollection("users").insertOne(new Document());
    }
  }
}
