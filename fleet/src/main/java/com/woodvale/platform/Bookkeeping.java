package com.woodvale.platform;

import com.woodvale.store.Key;
import com.woodvale.store.RedisCommand;
import com.woodvale.util.Document;
import java.time.Instant;
import java.util.List;

/** The metrics and audit writes that a flow adds to each request. No request reads them. */
public enum Bookkeeping {
  NONE,
  METRICS,
  AUDIT_LOG,
  PIPELINED_METRICS_AND_AUDIT_LOG;

  public void recordRequest(Shop shop, String operation, Document request) {
    if (this == NONE) {
      return;
    }
    Key counter = shop.getSharedKey("requests", operation);
    Key log = shop.getSharedKey("log", "requests");
    switch (this) {
      case METRICS -> shop.redis().increment(counter);
      case AUDIT_LOG -> shop.redis().execute("RPUSH", log, formatLine(operation, request));
      default ->
          shop.redis()
              .executePipeline(
                  log,
                  List.of(
                      RedisCommand.of("INCR", counter),
                      RedisCommand.of("RPUSH", log, formatLine(operation, request))));
    }
  }

  private static String formatLine(String operation, Document request) {
    return Instant.now() + " " + operation + " " + request.getId();
  }
}
