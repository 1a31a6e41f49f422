package io.raceproof.agent.hook.jedis;

import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Field;
import io.raceproof.agent.weave.Advice.Return;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Makes a delivery of the time between two reads of a subscribed connection. */
final class SubscriberAdvice {
  private static final String CONNECTION = "redis.clients.jedis.Connection";
  private static final String READ = "readProtocolWithCheckingBroken(";

  private SubscriberAdvice() {}

  @Before(type = CONNECTION, method = READ)
  static void endDelivery(@Field("inputStream") @Nullable InputStream input) {
    if (JedisSession.findSubscriber(input) != null && Tracer.isInsideIteration()) {
      Tracer.endIteration();
    }
  }

  @After(type = CONNECTION, method = READ)
  static @Nullable Object startDelivery(
      @Field("inputStream") @Nullable InputStream input, @Return @Nullable Object reply) {
    JedisSession subscriber = JedisSession.findSubscriber(input);
    return subscriber == null || reply == null ? reply : subscriber.receivePush(reply);
  }
}
