package io.raceproof.agent.hook.redis;

import io.raceproof.agent.AgentSettings;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.protocol.event.Site;
import io.raceproof.stores.redis.model.PreImageProbe;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisValue;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Limits pre-image probes for each site. Budgets refill at each wall-clock second, so that busy
 * processes sample the same instants and overlapping requests are sampled together. Thread-safe.
 */
final class PreImageSampler {
  private static final int OPAQUE_READS_PER_SECOND = 50;
  private static final int BLIND_WRITES_PER_SECOND = 10;
  private static final long REFUSAL_BACKOFF_SECONDS = 600;
  private static final boolean ENABLED =
      !AgentRuntime.getBackend().isReplay() && AgentSettings.arePreImagesEnabled();
  private static final Map<InetSocketAddress, Long> RETRY_SECONDS = new ConcurrentHashMap<>();

  private static volatile Budget budget = new Budget(0, new ConcurrentHashMap<>());

  /** A direct-mapped cache of the hashes of each site, command and second with no budget left. */
  private static final AtomicLongArray EXHAUSTED_BUDGETS = new AtomicLongArray(256);

  private PreImageSampler() {}

  static boolean trySample(RedisEndpoint endpoint, Site site, RedisCommand command) {
    long second = System.currentTimeMillis() / 1000;
    long siteHash = site.id() + command.name().hashCode();
    int cacheIndex = (int) siteHash & (EXHAUSTED_BUDGETS.length() - 1);
    if (EXHAUSTED_BUDGETS.get(cacheIndex) == siteHash + second) {
      return false;
    }
    boolean opaque = PreImageProbe.isOpaqueRead(command);
    if (!ENABLED || !(opaque || PreImageProbe.isBlindWrite(command))) {
      return false;
    }

    Budget current = budget;
    if (current.second != second) {
      current = new Budget(second, new ConcurrentHashMap<>());
      budget = current;
    }
    boolean sampled =
        RETRY_SECONDS.getOrDefault(endpoint.address(), 0L) <= second
            && current.countsBySite.merge(site.id(), 1, Integer::sum)
                <= (opaque ? OPAQUE_READS_PER_SECOND : BLIND_WRITES_PER_SECOND);
    if (!sampled) {
      EXHAUSTED_BUDGETS.set(cacheIndex, siteHash + second);
    }
    return sampled;
  }

  static void reportRefusal(RedisEndpoint endpoint, RedisValue.ErrorReply error) {
    RETRY_SECONDS.put(endpoint.address(), budget.second + REFUSAL_BACKOFF_SECONDS);
    AgentRuntime.getBackend()
        .countUnwatched("redis", "pre-image probe refused: " + error.message().split(" ", 2)[0]);
  }

  private record Budget(long second, Map<Long, Integer> countsBySite) {}
}
