package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.util.Document;
import java.sql.Connection;

/** Allows one registration for each customer, in a table whose engine may ignore transactions. */
public final class Registrations {
  public static final String QUERY = "SELECT amount FROM shop_registrations WHERE customer_id = ?";

  private static final Document DUPLICATE = Document.refuse("already registered");

  private Registrations() {}

  public static Document registerCustomer(Shop shop, Document request) {
    return shop.repository()
        .tryTransaction(
            Connection.TRANSACTION_REPEATABLE_READ,
            () -> {
              if (!shop.repository().queryRows(QUERY, request.getId()).isEmpty()) {
                return DUPLICATE;
              }
              shop.consultPeers(request);
              shop.repository()
                  .executeUpdate(
                      "INSERT INTO shop_registrations (customer_id, amount) VALUES (?, ?)",
                      request.getId(),
                      request.getLong("amount"));
              return Document.of("status", "registered");
            })
        .orElse(DUPLICATE);
  }
}
