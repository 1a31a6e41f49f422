package com.woodvale.harness;

import com.woodvale.load.HostAudit;
import com.woodvale.plan.Topology;
import com.woodvale.store.ClientLibrary;
import com.woodvale.store.Key;
import com.woodvale.store.Redis;
import com.woodvale.util.Json;

/** Carries each host's audit to the scoring host through the fleet's first Redis shard. */
public final class AuditExchange {
  private final Topology topology;
  private final Redis redis;

  public AuditExchange(Topology topology) {
    this.topology = topology;
    this.redis = new Redis(topology.redisShards(), ClientLibrary.JEDIS, false);
  }

  /** Keeps an earlier run's audit from being scored as this run's. */
  public void deleteAudit(int hostIndex) {
    redis.execute("DEL", getKey(hostIndex));
  }

  public void uploadAudit(int hostIndex, HostAudit audit) {
    redis.set(getKey(hostIndex), Json.format(audit));
  }

  /** Writes the uploaded audits to {@code directory}. */
  public void downloadAudits(DataDirectory directory) {
    for (int hostIndex = 0; hostIndex < topology.hosts().size(); hostIndex++) {
      for (String json : redis.execute("GET", getKey(hostIndex))) {
        directory.writeAudit(hostIndex, Json.parse(json, HostAudit.class));
      }
    }
  }

  private static Key getKey(int hostIndex) {
    return new Key("fleet:audit:" + hostIndex, 0);
  }
}
