package com.woodvale.shop;

import com.woodvale.platform.Shop;
import com.woodvale.util.Document;

/** Stores a customer's display name. The last writer wins. */
public final class Profiles {

  private static final Document SAVED = Document.of("status", "saved");

  private Profiles() {}

  public static Document replaceProfile(Shop shop, Document request) {
    shop.consultPeers(request);
    shop.saveDocument(
        shop.getKey("profile", request), Document.of("name", request.getText("name")));
    return SAVED;
  }

  public static Document replaceAndLogLater(Shop shop, Document request) {
    replaceProfile(shop, request);
    shop.runInBackground(
        request,
        () -> {
          shop.processAttachment(request);
          shop.redis().execute("RPUSH", shop.getKey("history", request), request.getText("name"));
        });
    return SAVED;
  }

  public static Document renameAndCountVersion(Shop shop, Document request) {
    Document profile = shop.loadDocument(shop.getKey("profile", request));
    shop.consultPeers(request);
    shop.saveDocument(
        shop.getKey("profile", request),
        profile
            .with("name", request.getText("name"))
            .with("version", profile.getLong("version") + 1));
    return SAVED;
  }

  /** Notes the editor both before and after the edit. */
  public static Document renameAndNoteEditor(Shop shop, Document request) {
    shop.redis().set(shop.getKey("opener", request), request.getText("session"));
    shop.processAttachment(request);
    replaceProfile(shop, request);
    shop.redis().set(shop.getKey("editor", request), request.getText("session"));
    return SAVED;
  }
}
