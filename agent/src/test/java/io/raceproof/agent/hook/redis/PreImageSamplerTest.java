package io.raceproof.agent.hook.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Backend;
import io.raceproof.agent.site.SiteCapture;
import io.raceproof.emitter.DeferredEvent;
import io.raceproof.protocol.clock.HybridClock;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Site;
import io.raceproof.redaction.Redactor;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.RedisValue;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PreImageSamplerTest implements Backend {
  private static final RedisCommand WRITE = RedisCommand.of("SET", "stock", "1");

  @ParameterizedTest
  @CsvSource({
    "CLUSTERDOWN, true",
    "LOADING, true",
    "TRYAGAIN, true",
    "BUSY, true",
    "NOPERM, false"
  })
  void onlyALastingRefusalStopsTheProbes(String code, boolean expectsProbe) {
    AgentRuntime.initialize(this, Redactor.DISABLED, SiteCapture.StackWeaver.NONE);
    RedisEndpoint endpoint = new RedisEndpoint(InetSocketAddress.createUnresolved(code, 6379), 0);
    Site site = Site.of("shop", code, List.of());
    assertThat(PreImageSampler.sampleProbe(endpoint, site, WRITE)).isNotNull();

    PreImageSampler.reportRefusal(endpoint, new RedisValue.ErrorReply(code + " refused"));

    assertThat(PreImageSampler.sampleProbe(endpoint, site, WRITE) != null).isEqualTo(expectsProbe);
  }

  @Test
  void refusedScriptLeavesTheTtlProbes() {
    AgentRuntime.initialize(this, Redactor.DISABLED, SiteCapture.StackWeaver.NONE);
    RedisEndpoint endpoint = new RedisEndpoint(InetSocketAddress.createUnresolved("acl", 6379), 0);
    Site site = Site.of("shop", "GET", List.of());
    RedisCommand read = RedisCommand.of("GET", "stock");
    assertThat(PreImageSampler.sampleProbe(endpoint, site, WRITE)).isNotNull();

    PreImageSampler.reportRefusal(endpoint, new RedisValue.ErrorReply("NOPERM eval"));

    assertThat(PreImageSampler.sampleProbe(endpoint, site, read))
        .isEqualTo(RedisCommand.of("PTTL", "stock"));
  }

  @Override
  public Origin getOrigin() {
    return new Origin(1, "shop", "shop-1", "");
  }

  @Override
  public HybridClock getClock() {
    return HybridClock.createSystemClock();
  }

  @Override
  public void emit(DeferredEvent event) {}

  @Override
  public void countUnwatched(String library, String description) {}
}
