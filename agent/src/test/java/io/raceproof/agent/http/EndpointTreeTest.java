package io.raceproof.agent.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class EndpointTreeTest {
  private final EndpointTree tree = new EndpointTree();

  @Test
  void keepsWordsUntilAPositionHasTooMany() {
    assertThat(tree.generalizePath("/carts/ann/items/7", "")).isEqualTo("/carts/ann/items/{}");
    Set<String> endpoints = new HashSet<>();
    for (int index = 0; index < 400; index++) {
      String name = "u" + (char) ('g' + index / 20) + (char) ('g' + index % 20);
      endpoints.add(tree.generalizePath("/carts/" + name + "/items", ""));
    }

    assertThat(endpoints).hasSize(32);
    assertThat(tree.generalizePath("/carts/ann/items/7", "")).isEqualTo("/carts/{}/items/{}");
    assertThat(tree.generalizePath("/carts/bob/checkout", "")).isEqualTo("/carts/{}/checkout");
    assertThat(tree.generalizePath("/orders/recent", "")).isEqualTo("/orders/recent");
    assertThat(tree.generalizePath("/", "")).isEqualTo("/");
  }

  @Test
  void keepsTheWordsOfManyRegisteredRoutes() {
    for (int index = 0; index < 400; index++) {
      String name = "u" + (char) ('g' + index / 20) + (char) ('g' + index % 20);
      String route = "/retail/" + name + "/";
      assertThat(tree.generalizePath(route + "7", route)).isEqualTo(route + "{}");
      tree.generalizePath("/retail/carts/" + name, "/retail/carts/");
    }

    assertThat(tree.generalizePath("/retail/carts/ann", "/retail/carts/"))
        .isEqualTo("/retail/carts/{}");
  }
}
