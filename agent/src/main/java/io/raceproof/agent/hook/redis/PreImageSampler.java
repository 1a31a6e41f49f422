package io.raceproof.agent.hook.redis;

import io.raceproof.agent.AgentSettings;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.protocol.event.Site;
import io.raceproof.stores.redis.model.CommandTable;
import io.raceproof.stores.redis.model.KeyEffect;
import io.raceproof.stores.redis.model.PreImageProbe;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisRequest;
import io.raceproof.stores.redis.model.RedisSeedHints;
import io.raceproof.stores.redis.model.RedisValue;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Limits pre-image probes for each site. Budgets refill at each wall-clock second, so that busy
 * processes sample the same instants and overlapping requests are sampled together. Thread-safe.
 */
final class PreImageSampler {
  private static final int OPAQUE_READS_PER_SECOND = 50;
  private static final int OTHER_COMMANDS_PER_SECOND = 10;
  private static final long REFUSAL_BACKOFF_SECONDS = 600;

  /** The error codes of a server's temporary states. */
  private static final Set<String> TRANSIENT_CODES =
      Set.of("BUSY", "CLUSTERDOWN", "LOADING", "MASTERDOWN", "OOM", "TRYAGAIN");

  private static final boolean ENABLED =
      !AgentRuntime.getBackend().isReplay() && AgentSettings.arePreImagesEnabled();
  private static final Map<InetSocketAddress, Long> RETRY_SECONDS = new ConcurrentHashMap<>();

  /** Apart from {@link #RETRY_SECONDS}, because a user without scripts may still run PTTL. */
  private static final Map<InetSocketAddress, Long> TTL_RETRY_SECONDS = new ConcurrentHashMap<>();

  private static final TtlEstimator TTLS = new TtlEstimator();
  private static volatile Budget budget = new Budget(0, new ConcurrentHashMap<>());

  /** A direct-mapped cache of the hashes of each site, command and second with no budget left. */
  private static final AtomicLongArray EXHAUSTED_BUDGETS = new AtomicLongArray(256);

  private PreImageSampler() {}

  /** Returns the probe that precedes {@code command}, or null if its site has no budget left. */
  static @Nullable RedisCommand sampleProbe(
      RedisEndpoint endpoint, Site site, RedisCommand command) {
    long second = System.currentTimeMillis() / 1000;
    long siteHash = site.id() + command.name().hashCode();
    int cacheIndex = (int) siteHash & (EXHAUSTED_BUDGETS.length() - 1);
    if (EXHAUSTED_BUDGETS.get(cacheIndex) == siteHash + second || !ENABLED) {
      return null;
    }
    boolean opaque = PreImageProbe.isOpaqueRead(command);
    boolean scripted =
        opaque || PreImageProbe.isBlindWrite(command) || PreImageProbe.isMemberCount(command);

    Budget current = budget;
    if (current.second != second) {
      current = new Budget(second, new ConcurrentHashMap<>());
      budget = current;
    }
    boolean sampled =
        (scripted ? RETRY_SECONDS : TTL_RETRY_SECONDS).getOrDefault(endpoint.getAddress(), 0L)
                <= second
            && current.countsBySite.merge(siteHash, 1, Integer::sum)
                <= (opaque ? OPAQUE_READS_PER_SECOND : OTHER_COMMANDS_PER_SECOND);
    if (!sampled) {
      EXHAUSTED_BUDGETS.set(cacheIndex, siteHash + second);
      return null;
    }
    return scripted ? PreImageProbe.createProbe(command) : PreImageProbe.createTtlProbe(command);
  }

  /**
   * Learns from a command's probe and {@code effects}, and returns its {@link
   * RedisSeedHints#ttlMillis()}.
   *
   * @param probedMillis the reply to its {@code PTTL} probe, or 0 if it had none
   */
  static long obtainTtlHint(
      long siteId,
      RedisRequest request,
      List<KeyEffect> effects,
      RedisValue preImage,
      long probedMillis) {
    if (AgentRuntime.getBackend().isReplay()) {
      return 0;
    }
    for (KeyEffect effect : effects) {
      if (effect instanceof KeyEffect.TtlWrite ttl && ttl.millis() > 0) {
        TTLS.recordExpiry(ttl.key());
      }
    }
    if (probedMillis != 0) {
      CommandTable.findKeys(request.commands().get(0)).stream()
          .limit(1)
          .forEach(key -> TTLS.recordProbe(siteId, key, probedMillis));
      return Math.max(0, probedMillis);
    }
    if (!preImage.isNil()) {
      for (KeyEffect effect : PreImageProbe.parseReply(preImage)) {
        if (effect instanceof KeyEffect.TtlRead ttl) {
          TTLS.recordProbe(siteId, ttl.key(), ttl.millis());
        } else if (effect instanceof KeyEffect.Existence key && !key.exists()) {
          TTLS.recordProbe(siteId, key.key(), -2);
        }
      }
    }
    return effects.isEmpty() ? 0 : TTLS.estimateMillis(siteId);
  }

  static void reportRefusal(RedisEndpoint endpoint, RedisValue.ErrorReply error) {
    startBackoff(RETRY_SECONDS, endpoint, error);
  }

  static void reportTtlRefusal(RedisEndpoint endpoint, RedisValue.ErrorReply error) {
    startBackoff(TTL_RETRY_SECONDS, endpoint, error);
    // The script runs PTTL too, and an asynchronous PTTL may stand for it.
    RETRY_SECONDS.merge(
        endpoint.getAddress(),
        TTL_RETRY_SECONDS.getOrDefault(endpoint.getAddress(), 0L),
        Math::max);
  }

  private static void startBackoff(
      Map<InetSocketAddress, Long> retrySeconds,
      RedisEndpoint endpoint,
      RedisValue.ErrorReply error) {
    String code = error.message().split(" ", 2)[0];
    if (RedisSession.isRedirection(error) || TRANSIENT_CODES.contains(code)) {
      return;
    }
    retrySeconds.put(endpoint.getAddress(), budget.second + REFUSAL_BACKOFF_SECONDS);
    AgentRuntime.getBackend().countUnwatched("redis", "pre-image probe refused: " + code);
  }

  private record Budget(long second, Map<Long, Integer> countsBySite) {}
}
