package io.raceproof.oracle;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Races whose harm the cells alone do not show, each with a correct twin where one is similar. */
final class ClearanceScenarios {
  private static final List<String> USERS = List.of("u1", "u2");

  private ClearanceScenarios() {}

  /** A sale makes a held seat permanent, and an extension gives a held seat a time to live. */
  static ModelScenario createExtension(String name, boolean checksHold) {
    return ModelScenario.createTwin(name)
        .withValue("seat:s1", "held")
        .withRequest(
            "/extend?seat=s1",
            client -> {
              if (!"held".equals(client.get("seat:s1")) && checksHold) {
                return "refused";
              }
              client.expire("seat:s1");
              return "extended";
            })
        .withRequest(
            "/buy?seat=s1",
            client -> {
              client.set("seat:s1", "sold");
              return "bought";
            });
  }

  static Stream<ModelScenario> streamRaces() {
    return Stream.of(
        createBooking("the loser of a seat stays debited", false),
        ModelScenario.createTwin("a review charges a fee for the middle of a transfer")
            .withValue("checking:c1", 500)
            .withValue("savings:c1", 500)
            .withValue("card:c1", 500)
            .withRequest(
                "/transfer?customer=c1",
                client -> {
                  client.increment("checking:c1", -400);
                  client.increment("savings:c1", 400);
                  return "moved";
                })
            .withRequest(
                "/review?customer=c1",
                client -> {
                  if (client.getNumber("checking:c1") + client.getNumber("savings:c1") >= 800) {
                    return "fine";
                  }
                  client.increment("card:c1", -25);
                  return "charged";
                }),
        ModelScenario.createTwin("two buyers are given one seat number")
            .withValue("next:e1", 17)
            .withRequests(
                "/book?event=e1&user=",
                USERS,
                (client, user) -> {
                  long seat = client.getNumber("next:e1");
                  client.increment("next:e1", 1);
                  return "seat=" + seat;
                }),
        ModelScenario.createTwin("a quote that expires soon is executed twice")
            .withValue("brief:quote:q1", "open")
            .withValue("wallet:w1", 0)
            .withRequests(
                "/execute?quote=q1&wallet=",
                List.of("w1", "w1"),
                (client, wallet) -> {
                  if (!"open".equals(client.get("brief:quote:q1"))) {
                    return "refused";
                  }
                  client.set("brief:quote:q1", "used");
                  client.increment("wallet:w1", 700);
                  return "executed";
                }),
        ModelScenario.createTwin("a cart whose time to live restarts loses a line")
            .withRequests(
                "/add?cart=c1&sku=",
                List.of("s1", "s2"),
                (client, sku) -> {
                  client.set(
                      "brief:cart:c1",
                      Objects.toString(client.get("brief:cart:c1"), "") + " " + sku);
                  return "added";
                }),
        ModelScenario.createTwin("a link that is opened twice credits twice")
            .withRequests(
                ModelScenario.PAGE_PREFIX + "/bonus?customer=",
                List.of("c1", "c1"),
                (client, customer) -> {
                  if (client.get("claimed:c1") != null) {
                    return "refused";
                  }
                  client.set("claimed:c1", "yes");
                  client.increment("wallet:c1", 500);
                  return "credited";
                }),
        createRenewal(),
        createExtension("a sold seat expires", /* checksHold= */ true),
        ModelScenario.createTwin("a voucher yields two tickets and keeps one")
            .withValue("voucher:v1#redeemed", "no")
            .withRequests(
                "/redeem?voucher=",
                List.of("v1", "v1"),
                (client, voucher) -> {
                  if (!"no".equals(client.get("voucher:v1#redeemed"))) {
                    return "refused";
                  }
                  String ticket = createId(client);
                  client.set("voucher:v1#redeemed", "yes");
                  client.set("voucher:v1#ticket", ticket);
                  return ticket;
                }),
        ModelScenario.createTwin("a move in a positional array is lost")
            .withValue("row:r1", "[\"ann\",\"free\",\"bob\",\"free\"]")
            .withRequests(
                "/move?row=r1&user=",
                List.of("ann", "bob"),
                (client, user) -> {
                  client.set(
                      "row:r1",
                      client
                          .get("row:r1")
                          .replace("\"" + user + "\",\"free\"", "\"free\",\"" + user + "\""));
                  return "moved";
                }),
        ModelScenario.createTwin("a gateway that answers with an error is called twice")
            .withRequests(
                "/pay?order=",
                List.of("o1", "o1"),
                (client, order) -> {
                  if (client.get("submitted:o1") == null) {
                    client.post("/charges", "order=o1", "", 504);
                    client.set("submitted:o1", "yes");
                  }
                  return "submitted";
                }));
  }

  static Stream<ModelScenario> streamCorrect() {
    return Stream.of(
        createBooking("the loser of a seat is refunded", true),
        ModelScenario.createTwin("a seat number is the result of the increment")
            .withValue("next:e1", 17)
            .withRequests(
                "/book?event=e1&user=",
                USERS,
                (client, user) -> {
                  client.get("next:e1");
                  return "seat=" + client.increment("next:e1", 1);
                }),
        ModelScenario.createTwin("a gateway refuses both calls")
            .withRequests(
                "/pay?order=",
                List.of("o1", "o1"),
                (client, order) -> {
                  if (client.get("submitted:o1") == null) {
                    client.post("/charges", "order=o1", "", 402);
                    client.set("submitted:o1", "yes");
                  }
                  return "submitted";
                }));
  }

  static ModelScenario createBooking(String name, boolean refunds) {
    return ModelScenario.createTwin(name)
        .withValue("wallet:u1", 100)
        .withValue("wallet:u2", 100)
        .withRequests(
            "/book?seat=s1&user=",
            USERS,
            (client, user) -> {
              if (client.get("seat:s1") != null) {
                return "taken";
              }
              if (client.getNumber("wallet:" + user) < 40) {
                return "no funds";
              }
              client.increment("wallet:" + user, -40);
              if (client.compareAndSet("seat:s1", null, user)) {
                return "booked";
              }
              if (refunds) {
                client.increment("wallet:" + user, 40);
              }
              return "taken";
            });
  }

  static ModelScenario createRepeatedFee(String key) {
    return ModelScenario.createTwin("a fee is added twice")
        .withRequests(
            "/notify?type=order.paid&customer=",
            List.of("c1", "c1"),
            (client, customer) -> {
              if (client.get("seen:c1") == null) {
                client.set("seen:c1", "yes");
                client.increment(key, 25);
              }
              return "ok";
            });
  }

  static ModelScenario createRenewal() {
    return ModelScenario.createTwin("two copies keep different random references")
        .withRequests(
            "/renew?parcel=",
            List.of("p1", "p1"),
            (client, parcel) -> {
              String reference = createId(client);
              client.set("parcel:p1", reference);
              client.set("pickup:p1", reference);
              return "renewed";
            });
  }

  static ModelScenario createGiftCards() {
    return ModelScenario.createTwin("two buyers are given the first card of a list")
        .withValue("pool:g1", "[\"A41\",\"B52\",\"C63\"]")
        .withRequests(
            "/buy?pool=g1&user=",
            USERS,
            (client, user) -> {
              String card = client.get("pool:g1").substring(2, 5);
              client.evaluate("pool:g1", "pop", cards -> "[" + cards.substring(7));
              return "card=" + card;
            });
  }

  private static String createId(ModelClient client) {
    return "id" + client.createRandom().nextLong(100_000_000, 999_999_999);
  }
}
