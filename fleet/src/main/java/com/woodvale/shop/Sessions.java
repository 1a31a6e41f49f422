package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.util.Document;
import java.util.UUID;
import java.util.function.BiConsumer;

/** Sessions, access tokens and roles. */
public final class Sessions {

  private static final int EXPIRY_SECONDS = 1800;
  private static final Document DONE = Document.of("status", "done");
  private static final Document SIGNED_OUT = Document.refuse("not signed in");

  private Sessions() {}

  public static Document signIn(Shop shop, Document request) {
    shop.redis()
        .execute(
            "SETEX",
            shop.getKey("session", request),
            EXPIRY_SECONDS,
            shop.traits().encodeValue(Document.of("role", "buyer")));
    return DONE;
  }

  public static Document signOut(Shop shop, Document request) {
    shop.redis().execute("DEL", shop.getKey("session", request));
    return DONE;
  }

  public static Document refreshByRewrite(Shop shop, Document request) {
    return refreshSession(
        shop, request, (key, value) -> shop.redis().execute("SETEX", key, EXPIRY_SECONDS, value));
  }

  public static Document refreshIfPresent(Shop shop, Document request) {
    return refreshSession(
        shop,
        request,
        (key, value) -> shop.redis().execute("SET", key, value, "XX", "EX", EXPIRY_SECONDS));
  }

  public static Document refreshExpiry(Shop shop, Document request) {
    return refreshSession(
        shop, request, (key, value) -> shop.redis().execute("EXPIRE", key, EXPIRY_SECONDS));
  }

  public static Document postComment(Shop shop, Document request) {
    if (shop.redis().get(shop.getKey("session", request)).isEmpty()) {
      return SIGNED_OUT;
    }
    shop.redis().execute("RPUSH", shop.getKey("comments", request), request.getText("context"));
    return DONE;
  }

  /** Two requests may each issue a token. Both tokens are valid. */
  public static Document getOrIssueToken(Shop shop, Document request) {
    String token = shop.redis().get(shop.getKey("token", request)).orElse(null);
    if (token == null) {
      shop.consultPeers(request);
      token = UUID.randomUUID().toString();
      shop.redis()
          .execute(
              "SETEX",
              shop.getSharedKey("grant", token),
              2 * EXPIRY_SECONDS,
              shop.formatId(request.getId()));
      shop.redis().execute("SETEX", shop.getKey("token", request), EXPIRY_SECONDS, token);
    }
    return Document.of("ticket", token);
  }

  public static Document validateToken(Shop shop, Document request) {
    return shop.redis()
            .execute("GET", shop.getSharedKey("grant", request.getText("ticket")))
            .contains(shop.formatId(request.getId()))
        ? DONE
        : SIGNED_OUT;
  }

  public static void applyRoleChange(Shop shop, Document message) {
    shop.processAttachment(message);
    shop.redis()
        .execute(
            message.hasText("change", "grant") ? "SADD" : "SREM",
            shop.getKey("roles", message),
            "editor");
  }

  private static Document refreshSession(
      Shop shop, Document request, BiConsumer<Key, String> write) {
    Document session = shop.loadDocument(shop.getKey("session", request));
    if (session.getFieldNames().isEmpty()) {
      return SIGNED_OUT;
    }
    shop.consultPeers(request);
    write.accept(
        shop.getKey("session", request),
        shop.traits().encodeValue(session.with("refreshed_at", System.currentTimeMillis())));
    return DONE;
  }
}
