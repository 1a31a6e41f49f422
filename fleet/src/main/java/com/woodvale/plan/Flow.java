package com.woodvale.plan;

import com.woodvale.platform.Discovery;
import com.woodvale.platform.Shop;
import com.woodvale.platform.Traits;
import com.woodvale.scenario.Variant;
import com.woodvale.store.Redis;

/**
 * One deployed copy of a variant.
 *
 * @param namespace the word that is in all of this flow's paths and keys, and in no other flow's
 * @param rarity one trial in this many is contended
 */
public record Flow(
    Variant variant, String namespace, Traits traits, int rarity, Discovery discovery) {
  public Shop createShop(Redis redis) {
    return new Shop(namespace, traits, discovery, redis);
  }
}
