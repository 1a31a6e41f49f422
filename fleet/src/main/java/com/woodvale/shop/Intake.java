package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.util.Document;

/** Accepts work for a consumer. */
public final class Intake {
  private Intake() {}

  public static Document enqueueRequest(Shop shop, Document request) {
    shop.publishMessage(request);
    return Document.of("status", "queued");
  }
}
