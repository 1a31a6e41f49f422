package com.woodvale.sql;

import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Gives a statement's tables and columns the names that they have in one flow. */
public record SqlNames(String namespace, UnaryOperator<String> renaming) {
  private static final String TABLE_PREFIX = "shop_";
  private static final Pattern IDENTIFIER = Pattern.compile("\\w+");
  private static final Set<String> RENAMED_NAMES =
      Set.of(
          "stock",
          "orders",
          "payments",
          "refunds",
          "fetches",
          "outbox",
          "amount",
          "quantity",
          "status",
          "version",
          "attempts",
          "http_status",
          "bytes",
          "sold");

  /** A table's name in {@code sql} starts with {@code shop_} or with the namespace. */
  public String rewriteStatement(String sql) {
    String tablePrefix = namespace + "_";
    return IDENTIFIER
        .matcher(sql.replace(TABLE_PREFIX, tablePrefix))
        .replaceAll(
            match -> {
              String prefix = match.group().startsWith(tablePrefix) ? tablePrefix : "";
              String name = match.group().substring(prefix.length());
              return prefix + (RENAMED_NAMES.contains(name) ? renaming.apply(name) : name);
            });
  }
}
