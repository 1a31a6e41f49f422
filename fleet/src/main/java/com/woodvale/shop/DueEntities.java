package com.woodvale.shop;

import com.woodvale.platform.Component;
import com.woodvale.platform.Handler;
import com.woodvale.platform.Shop;
import com.woodvale.store.Key;
import com.woodvale.util.Document;
import java.time.Duration;

/** A flow's set of entities that wait for a scheduled job. */
public final class DueEntities {
  private DueEntities() {}

  public static Document markDue(Shop shop, Document request) {
    shop.redis().execute("SADD", getDueKey(shop), shop.formatId(request.getId()));
    return Document.of("status", "scheduled");
  }

  /** Returns a job that claims each due entity, applies {@code task} and counts it as finished. */
  public static Component defineJob(Duration delay, Handler task) {
    return new Component.Job(
        delay,
        shop -> {
          for (String id : shop.redis().execute("SMEMBERS", getDueKey(shop))) {
            if (shop.redis().executeForLong("SREM", getDueKey(shop), id) == 1) {
              Document entity = shop.parseEntity(id);
              task.handle(shop, entity);
              shop.countFinishedTask(entity);
            }
          }
        });
  }

  private static Key getDueKey(Shop shop) {
    return shop.getSharedKey("schedule", "due");
  }
}
