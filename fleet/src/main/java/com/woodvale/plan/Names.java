package com.woodvale.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Alphabetic names for services and for the namespaces of flows. None says what a flow does. */
final class Names {
  private static final List<String> DOMAINS =
      List.of(
          "orders",
          "inventory",
          "payments",
          "carts",
          "pricing",
          "shipping",
          "catalog",
          "loyalty",
          "tax",
          "fraud",
          "search",
          "reviews",
          "returns",
          "billing",
          "accounts",
          "offers",
          "warehouse",
          "carriers",
          "sellers",
          "support");
  private static final List<String> TIERS =
      List.of(
          "api", "core", "edge", "worker", "rules", "ledger", "index", "sync", "planner", "router",
          "store", "feed", "admin", "mobile", "partner", "batch", "events", "history", "limits",
          "reports");
  private static final List<String> NAMESPACE_PREFIXES =
      List.of(
          "oak", "elm", "ash", "pine", "birch", "maple", "cedar", "alder", "aspen", "beech",
          "hazel", "holly", "larch", "rowan", "willow", "yew", "fir", "teak", "walnut", "cherry",
          "poplar", "spruce", "laurel", "linden", "olive", "plum");
  private static final List<String> NAMESPACE_SUFFIXES =
      List.of(
          "field", "ford", "bridge", "brook", "wood", "hill", "gate", "port", "dale", "mill",
          "lake", "ridge", "grove", "haven", "moor", "stead", "wick", "bury", "croft", "marsh",
          "cliff", "shore", "park", "well", "bank", "glen");

  private Names() {}

  static String getServiceName(int serviceIndex) {
    return DOMAINS.get(serviceIndex % DOMAINS.size())
        + "-"
        + TIERS.get(serviceIndex / DOMAINS.size());
  }

  static List<String> shuffleNamespaces(long seed) {
    List<String> namespaces = new ArrayList<>();
    for (String prefix : NAMESPACE_PREFIXES) {
      for (String suffix : NAMESPACE_SUFFIXES) {
        namespaces.add(prefix + suffix);
      }
    }
    Collections.shuffle(namespaces, new Random(seed));
    return Stream.of("", "north", "south", "east", "west", "upper", "lower")
        .flatMap(qualifier -> namespaces.stream().map(qualifier::concat))
        .toList();
  }
}
