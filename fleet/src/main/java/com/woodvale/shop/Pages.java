package com.woodvale.shop;

import com.woodvale.platform.Handler;
import com.woodvale.util.Document;

/** Read-only pages, each of which shows one key or query of an entity. */
public final class Pages {
  private Pages() {}

  public static Handler showValue(String noun) {
    return (shop, request) ->
        Document.of(noun, shop.redis().get(shop.getKey(noun, request)).orElse("none"));
  }

  public static Handler showDocument(String noun) {
    return (shop, request) -> shop.loadDocument(shop.getKey(noun, request));
  }

  public static Handler showHash(String noun) {
    return (shop, request) ->
        Hashes.toDocument(shop.redis().execute("HGETALL", shop.getKey(noun, request)));
  }

  public static Handler showList(String noun) {
    return (shop, request) ->
        Document.of(noun, String.join(", ", shop.redis().getList(shop.getKey(noun, request))));
  }

  /** The page has one field for each member. */
  public static Handler showSet(String noun) {
    return (shop, request) -> {
      Document page = Document.EMPTY;
      for (String member :
          shop.redis().execute("SMEMBERS", shop.getKey(noun, request)).stream().sorted().toList()) {
        page = page.with(member, 1);
      }
      return page;
    };
  }

  /** The only parameter of {@code sql} is the entity's id. */
  public static Handler showRows(String sql) {
    return (shop, request) ->
        Document.of("rows", shop.repository().queryRows(sql, request.getId()).toString());
  }
}
