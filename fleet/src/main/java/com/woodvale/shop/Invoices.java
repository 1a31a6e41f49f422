package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.util.Document;
import com.woodvale.util.Threads;

/** Announces new orders, invoices them from the queue, and numbers invoices and parcels. */
public final class Invoices {
  private static final int MAX_ATTEMPTS = 600;
  private static final long RETRY_DELAY_MILLIS = 100;

  private Invoices() {}

  public static Document publishThenStore(Shop shop, Document request) {
    shop.publishMessage(request);
    shop.processAttachment(request);
    return Orders.createOrder(shop, request);
  }

  public static Document storeThenPublish(Shop shop, Document request) {
    Document order = Orders.createOrder(shop, request);
    shop.publishMessage(request);
    shop.processAttachment(request);
    return order;
  }

  public static void invoiceOnce(Shop shop, Document message) {
    createInvoice(shop, message, 1);
  }

  public static void invoiceWithRetries(Shop shop, Document message) {
    createInvoice(shop, message, MAX_ATTEMPTS);
  }

  private static void createInvoice(Shop shop, Document message, int maxAttempts) {
    shop.consultPeers(message);
    for (int attempt = 0; attempt < maxAttempts; attempt++) {
      Threads.sleepMillis(attempt == 0 ? 0 : RETRY_DELAY_MILLIS);
      Document order = shop.loadDocument(shop.getKey("order", message));
      if (order.hasText("status", "pending")) {
        shop.saveDocument(
            shop.getKey("invoice", message), Document.of("amount", order.getLong("amount")));
        return;
      }
    }
    shop.redis()
        .execute("RPUSH", shop.getSharedKey("log", "failures"), "no order " + message.getId());
  }

  public static Document numberInvoiceFirst(Shop shop, Document request) {
    return assignNumbers(shop, request, "invoice", "parcel");
  }

  public static Document numberParcelFirst(Shop shop, Document request) {
    return assignNumbers(shop, request, "parcel", "invoice");
  }

  private static Document assignNumbers(
      Shop shop, Document request, String firstSequence, String secondSequence) {
    long firstNumber = shop.redis().increment(shop.getSharedKey("sequence", firstSequence));
    shop.consultPeers(request);
    long secondNumber = shop.redis().increment(shop.getSharedKey("sequence", secondSequence));
    Document numbers = Document.of(firstSequence, firstNumber).with(secondSequence, secondNumber);
    shop.saveDocument(shop.getKey("numbers", request.getLong("order")), numbers);
    return numbers;
  }
}
