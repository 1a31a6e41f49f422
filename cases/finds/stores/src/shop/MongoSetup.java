package shop;

import com.mongodb.client.MongoClients;
import org.bson.Document;

/** Initiates a replica set of one member, and creates the user {@code app}. */
public final class MongoSetup {
  public static void main(String[] arguments) throws Exception {
    try (var client =
        MongoClients.create("mongodb://" + arguments[0] + "/?directConnection=true")) {
      var admin = client.getDatabase("admin");
      admin.runCommand(
          Document.parse(
              "{replSetInitiate: {_id: 'shop', members: [{_id: 0, host: '"
                  + arguments[0]
                  + "'}]}}"));
      while (!admin.runCommand(new Document("hello", 1)).getBoolean("isWritablePrimary")) {
        Thread.sleep(200);
      }
      admin.runCommand(Document.parse("{createUser: 'owner', pwd: 'setup', roles: ['root']}"));
    }
    try (var client =
        MongoClients.create("mongodb://owner:setup@" + arguments[0] + "/?directConnection=true")) {
      client
          .getDatabase("admin")
          .runCommand(
              Document.parse(
                  "{createUser: 'app', pwd: '"
                      + arguments[1]
                      + "', roles: [{role: 'readWrite', db: 'shop'}]}"));
    }
  }
}
