package io.raceproof.agent.hook.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.stores.redis.model.RedisSeedHints;
import io.raceproof.stores.redis.model.RedisValue;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class RedisEndpointTest {
  @Test
  void hintsNameTheLowestDatabaseThatTheServerRefusedOnAnyConnection() {
    InetSocketAddress address = InetSocketAddress.createUnresolved("refusing", 6379);
    RedisEndpoint earlier = new RedisEndpoint(address, 0);
    RedisEndpoint unrelated =
        new RedisEndpoint(InetSocketAddress.createUnresolved("accepting", 6379), 0);

    List.of(21, 20, -1, 22).forEach(new RedisEndpoint(address, 0).getServer()::addRefusedDatabase);

    assertThat(getRefusedDatabase(earlier)).isEqualTo(20);
    assertThat(getRefusedDatabase(unrelated)).isZero();
  }

  private static int getRefusedDatabase(RedisEndpoint endpoint) {
    return RedisSeedHints.fromBytes(
            endpoint.refreshHints().encodeHints(List.of(), RedisValue.Nil.INSTANCE, 0))
        .refusedDatabase();
  }
}
