package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.store.RedisCommand;
import com.woodvale.util.Document;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;

/** Creates a customer's account on first use, and maintains the address and the handle index. */
public final class Customers {

  private static final Document SAVED = Document.of("status", "saved");

  private Customers() {}

  public static Document getOrCreateAccount(Shop shop, Document request) {
    return findOrCreateAccount(
        shop,
        request,
        account -> {
          shop.redis().set(shop.getKey("login", request), account);
          return account;
        });
  }

  /** The loser's record stays in the store, but nothing refers to it. */
  public static Document getOrClaimAccount(Shop shop, Document request) {
    return findOrCreateAccount(shop, request, account -> claimLogin(shop, request, account));
  }

  public static Document getOrClaimAndCleanUp(Shop shop, Document request) {
    return findOrCreateAccount(
        shop,
        request,
        account -> {
          String winner = claimLogin(shop, request, account);
          if (!winner.equals(account)) {
            shop.redis().execute("HDEL", shop.getKey("accounts", request), account);
          }
          return winner;
        });
  }

  public static Document showAccount(Shop shop, Document request) {
    String account = shop.redis().get(shop.getKey("login", request)).orElse("none");
    return Document.of("account", account)
        .with(
            "tier",
            String.join(
                "", shop.redis().execute("HGET", shop.getKey("accounts", request), account)));
  }

  public static Document replaceAddressInSteps(Shop shop, Document request) {
    shop.redis().execute("DEL", shop.getKey("address", request));
    shop.consultPeers(request);
    shop.redis()
        .execute(
            "RPUSH",
            shop.getKey("address", request),
            request.getText("name") + " Street",
            request.getText("name") + " City");
    return SAVED;
  }

  public static Document replaceAddressByRename(Shop shop, Document request) {
    Key address = shop.getKey("address", request);
    Key draft = new Key(address.name() + ":" + UUID.randomUUID(), address.shardHash());
    shop.redis().execute("RPUSH", draft, request.getText("name") + " Street");
    shop.consultPeers(request);
    shop.redis().execute("RPUSH", draft, request.getText("name") + " City");
    shop.redis().execute("RENAME", draft, address);
    return SAVED;
  }

  public static Document changeHandleInPipeline(Shop shop, Document request) {
    shop.redis()
        .executePipeline(shop.getKey("handle", request), prepareHandleChange(shop, request));
    return SAVED;
  }

  public static Document changeHandleInTransaction(Shop shop, Document request) {
    shop.redis()
        .runTransaction(
            List.of(shop.getKey("handle", request)), () -> prepareHandleChange(shop, request));
    return SAVED;
  }

  private static List<RedisCommand> prepareHandleChange(Shop shop, Document request) {
    String previous = shop.redis().get(shop.getKey("handle", request)).orElse("none");
    shop.consultPeers(request);
    return List.of(
        RedisCommand.of("SREM", shop.getKey("index", request), previous),
        RedisCommand.of("SADD", shop.getKey("index", request), request.getText("name")),
        RedisCommand.of("SET", shop.getKey("handle", request), request.getText("name")));
  }

  /** {@code link} gets the new account's id, and returns the id that the login has afterwards. */
  private static Document findOrCreateAccount(
      Shop shop, Document request, UnaryOperator<String> link) {
    Optional<String> existing = shop.redis().get(shop.getKey("login", request));
    if (existing.isPresent()) {
      return Document.of("account", existing.get());
    }
    shop.consultPeers(request);
    String account = UUID.randomUUID().toString();
    shop.redis().execute("HSET", shop.getKey("accounts", request), account, "basic");
    return Document.of("account", link.apply(account));
  }

  private static String claimLogin(Shop shop, Document request, String account) {
    shop.redis().execute("SETNX", shop.getKey("login", request), account);
    return shop.redis().get(shop.getKey("login", request)).orElseThrow();
  }
}
