package com.woodvale.shop;

import static com.woodvale.platform.Role.BACK;

import com.woodvale.gateway.GatewayPaths;
import com.woodvale.platform.Handler;
import com.woodvale.platform.Shop;
import com.woodvale.util.Document;

/** Notes each step of an identity check, during which the verifier calls back. */
public final class Verifications {

  private Verifications() {}

  /** Applies {@code noteStep} before and after the call to {@code verifier}. */
  public static Handler verifyThrough(Handler verifier, Handler noteStep) {
    return (shop, request) -> {
      noteStep.handle(shop, request.with("step", "started"));
      verifier.handle(shop, request);
      return noteStep.handle(shop, request.with("step", "finished"));
    };
  }

  public static Document callGateway(Shop shop, Document request) {
    return shop.gateway().post(GatewayPaths.VERIFICATION, request);
  }

  public static Document callOwnVerifier(Shop shop, Document request) {
    return shop.services().call(BACK, "callback", request.with("step", "checked"));
  }

  public static Document appendStep(Shop shop, Document request) {
    Document record = shop.loadDocument(shop.getKey("verification", request));
    shop.saveDocument(
        shop.getKey("verification", request),
        record.with("steps", record.getText("steps") + request.getText("step") + ";"));
    return Document.of("status", "noted");
  }

  public static Document addStepField(Shop shop, Document request) {
    Document record = shop.loadDocument(shop.getKey("verification", request));
    shop.saveDocument(
        shop.getKey("verification", request),
        record.with(request.getText("step"), "yes").with("version", record.getLong("version") + 1));
    return Document.of("status", "noted");
  }
}
