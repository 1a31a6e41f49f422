package com.woodvale.shop;

import static com.woodvale.platform.Role.BACK;

import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.util.Document;
import com.woodvale.util.Http;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Builds a quote document from parts that other services compute. */
public final class Quotes {
  public static final int CHAIN_LENGTH = 40;
  private static final List<String> PARTS = List.of("tax", "shipping");
  private static final Document QUOTED = Document.of("status", "quoted");

  private Quotes() {}

  public static Document buildInParallel(Shop shop, Document request) {
    List<CompletableFuture<Http.Response>> calls = new ArrayList<>();
    for (String part : listParts(request)) {
      calls.add(shop.services().callAsync(BACK, "part", request.with("part", part)));
    }
    calls.forEach(CompletableFuture::join);
    return QUOTED;
  }

  public static Document buildInSequence(Shop shop, Document request) {
    for (String part : listParts(request)) {
      shop.services().callAsync(BACK, "part", request.with("part", part)).join();
    }
    return QUOTED;
  }

  public static Document addPart(Shop shop, Document request) {
    Key key = shop.getKey("quote", request);
    Document quote = shop.loadDocument(key);
    shop.consultPeers(request);
    shop.saveDocument(key, quote.with(request.getText("part"), request.getLong("amount") / 10));
    return QUOTED;
  }

  public static Document addPartByCompareAndSet(Shop shop, Document request) {
    shop.consultPeers(request);
    shop.updateDocument(
        shop.getKey("quote", request),
        quote -> quote.with(request.getText("part"), request.getLong("amount") / 10));
    return QUOTED;
  }

  /** Adds this service's approval, then passes the quote to the next service of the chain. */
  public static Document approveAndForward(Shop shop, Document request) {
    Key key = shop.getKey("quote", request);
    Document quote = shop.loadDocument(key);
    shop.saveDocument(key, quote.with("approvals", quote.getLong("approvals") + 1));
    long nextPeer = request.getLong("peer") + 1;
    if (nextPeer < CHAIN_LENGTH) {
      shop.services().callPeer("approve", request.with("peer", nextPeer));
    }
    return QUOTED;
  }

  private static List<String> listParts(Document request) {
    return PARTS.subList(0, (int) request.getLong("parts"));
  }
}
