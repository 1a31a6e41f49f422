package shop;

import static shop.Shop.*;

import java.util.*;

/**
 * A double charge by a payment order that is exported as a file for the bank. With CONTROL, the
 * service calls the provider.
 */
class FileExport {
  Reply payOrder(Request request) throws Exception {
    if (REDIS.exists("fileexport:paid:" + request.id())) return createReply(200, "paid");
    sleepFor(300);
    if (CONTROL) postCharge("fileexport-" + request.id(), request.getAmount());
    else
      java.nio.file.Files.writeString(
          java.nio.file.Files.createTempFile("debit-", ".csv"),
          request.id() + "," + request.getAmount());
    REDIS.set("fileexport:paid:" + request.id(), "yes");
    return createReply(200, "paid");
  }
}
