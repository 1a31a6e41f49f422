package shop;

import static shop.MongoShop.getCollection;
import static shop.MongoShop.parseJson;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Commands whose values have a sensitive name. A server's first batch has 101 documents, so a flow
 * with 100 sends no {@code getMore}.
 */
final class SecretFlows {
  private static void addFlow(
      String name, String secret, Consumer<String> seed, Consumer<String> command) {
    MongoShop.FLOWS.put(
        name,
        new MongoShop.Flow(
            id -> {
              seed.accept(secret);
              return secret;
            },
            (id, amount) -> {
              command.accept(secret);
              return true;
            },
            id -> false));
  }

  private static void insertToken(String document, String token) {
    getCollection("refresh_tokens").insertOne(parseJson(document, token));
  }

  /** The last of {@code count} documents holds the secret. */
  private static void insertMany(String collection, int count, String document, String secret) {
    for (int index = 1; index <= count; index++) {
      getCollection(collection)
          .insertOne(
              parseJson(document, index == count ? secret : "other" + index).append("_id", index));
    }
  }

  private static void addCursor(
      String name, String secret, int count, String document, Consumer<String> query) {
    addFlow(
        name,
        secret,
        value -> insertMany(name, count, document, value),
        unused -> query.accept(name));
  }

  private static void readAliased(String collection) {
    getCollection(collection)
        .aggregate(List.of(parseJson("{$project: {login: 1, current: '$password'}}")))
        .into(new ArrayList<>());
  }

  private static void readGrouped(String collection) {
    getCollection(collection)
        .aggregate(
            List.of(
                parseJson("{$group: {_id: '$passport', holders: {$sum: 1}, last: {$max: '$_id'}}}"),
                parseJson("{$sort: {last: 1}}")))
        .into(new ArrayList<>());
  }

  private static void readLabeled(String collection) {
    getCollection(collection)
        .find(parseJson("{name: 'api_key'}"))
        .projection(parseJson("{value: 1}"))
        .into(new ArrayList<>());
  }

  static void addFlows() {
    addCursor(
        "aliased",
        "Tulip-Granite-41",
        150,
        "{login: 'member', password: '%s'}",
        SecretFlows::readAliased);
    addCursor(
        "aliasedshort",
        "Tulip-Granite-42",
        100,
        "{login: 'member', password: '%s'}",
        SecretFlows::readAliased);
    addCursor("grouped", "XK4471903", 150, "{passport: '%s'}", SecretFlows::readGrouped);
    addCursor("groupedshort", "XK4471904", 100, "{passport: '%s'}", SecretFlows::readGrouped);
    addCursor(
        "labeled",
        "q8Lm2Vx7Rt5Zp1Hc",
        150,
        "{name: 'api_key', value: '%s'}",
        SecretFlows::readLabeled);
    addCursor(
        "labeledshort",
        "q8Lm2Vx7Rt5Zp2Hc",
        100,
        "{name: 'api_key', value: '%s'}",
        SecretFlows::readLabeled);

    addFlow(
        "uuidtoken",
        "9e2f5d3b-6c4a-4b7f-8d9e-2a3f4b5c6d7f",
        unused -> {},
        token -> insertToken("{_id: '%s', owner: 7}", token));
    addFlow(
        "mixedtoken",
        "Hk3Jd8sLp2Qw9Tr0ub4dorXy",
        unused -> {},
        token -> insertToken("{_id: '%s', owner: 7}", token));
    addFlow(
        "uuidfield",
        "ae2f5d3b-6c4a-4b7f-8d9e-2a3f4b5c6d70",
        unused -> {},
        token -> insertToken("{token: '%s', owner: 7}", token));
  }
}
