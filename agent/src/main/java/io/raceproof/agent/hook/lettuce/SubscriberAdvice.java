package io.raceproof.agent.hook.lettuce;

import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.agent.weave.Advice.Thrown;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.stores.redis.model.RedisValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes a delivery of each notification of a subscriber's listeners. */
final class SubscriberAdvice {
  private static final String ENDPOINT = "io.lettuce.core.pubsub.PubSubEndpoint";

  /** The parts of each push, before the connection's codec has decoded them. */
  private static final WeakIdentityMap<Object, List<Bytes>> PARTS = new WeakIdentityMap<>();

  private SubscriberAdvice() {}

  @Before(type = "io.lettuce.core.pubsub.PubSubOutput", method = "set(Ljava/nio/ByteBuffer;)")
  static void addPart(@This Object output, @Argument(0) @Nullable ByteBuffer part) {
    if (part != null) {
      byte[] copy = new byte[part.remaining()];
      part.duplicate().get(copy);
      PARTS.computeIfAbsent(output, unused -> new ArrayList<>(4)).add(Bytes.wrap(copy));
    }
  }

  @Before(type = ENDPOINT, method = "notifyListeners(", skipBody = true)
  static @Nullable Object startDelivery(@This Object endpoint, @Argument(0) Object output) {
    List<Bytes> parts = PARTS.remove(output);
    if (parts == null
        || CommandWriter.getSession(endpoint).receivePush(RedisValue.ofTexts(parts))) {
      return null;
    }
    Tracer.endIteration();
    return output;
  }

  @After(type = ENDPOINT, method = "notifyListeners(")
  static void endDelivery(@Thrown @Nullable Throwable failure) {
    Tracer.endIteration();
  }
}
