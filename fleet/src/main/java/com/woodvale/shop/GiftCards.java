package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.util.Document;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** Debits gift cards under in-process mutual exclusion. */
public final class GiftCards {
  private static final List<Object> MONITORS = Stream.generate(Object::new).limit(64).toList();
  private static final ExecutorService WRITER = Executors.newSingleThreadExecutor();

  private GiftCards() {}

  public static Document debitUnderMonitor(Shop shop, Document request) {
    synchronized (MONITORS.get(Math.floorMod(request.getId(), MONITORS.size()))) {
      return debitCard(shop, request);
    }
  }

  public static Document debitOnWriterThread(Shop shop, Document request) {
    return CompletableFuture.supplyAsync(() -> debitCard(shop, request), WRITER).join();
  }

  private static Document debitCard(Shop shop, Document request) {
    Key key = shop.getKey("balance", request);
    long remaining = shop.redis().getLong(key) - request.getLong("amount");
    if (remaining < 0) {
      return Document.refuse("insufficient funds");
    }
    shop.processAttachment(request);
    shop.redis().set(key, remaining);
    return Document.of("status", "debited");
  }
}
