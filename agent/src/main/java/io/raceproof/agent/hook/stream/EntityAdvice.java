package io.raceproof.agent.hook.stream;

import io.raceproof.agent.http.ClientExchange;
import io.raceproof.agent.http.ResponseObserver;
import io.raceproof.agent.http.StreamObservers;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.State;
import io.raceproof.agent.weave.Advice.This;
import java.io.InputStream;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** Observes the response entities that Apache HttpClient 4 and 5 create themselves. */
public final class EntityAdvice {
  private static final String PROXY_SUFFIX = ".ResponseEntityProxy";
  private static final String DECOMPRESSING_SUFFIX = ".DecompressingEntity";
  private static final String PROXY = "org.apache.h*" + PROXY_SUFFIX;
  private static final String DECOMPRESSING = "org.apache.h*" + DECOMPRESSING_SUFFIX;
  private static final WeakIdentityMap<Object, ResponseObserver> OBSERVERS =
      new WeakIdentityMap<>();

  private EntityAdvice() {}

  /**
   * Returns false if an interceptor has installed an {@code entity} of another class, which the
   * caller must wrap.
   */
  public static boolean tryObserveEntity(Object entity, ClientExchange exchange) {
    String name = entity.getClass().getName();
    boolean woven =
        name.startsWith("org.apache.h")
            && (name.endsWith(PROXY_SUFFIX) || name.endsWith(DECOMPRESSING_SUFFIX));
    if (woven) {
      OBSERVERS.put(entity, new ResponseObserver(exchange));
    }
    return woven;
  }

  @After(
      type = {PROXY, DECOMPRESSING},
      method = "getContent()")
  static InputStream observeContent(@This Object entity, @Return InputStream content) {
    ResponseObserver observer = OBSERVERS.get(entity);
    return observer == null ? content : StreamObservers.observeInput(content, observer);
  }

  @Before(
      type = {PROXY, DECOMPRESSING},
      method = "writeTo",
      replaceArgument = 0)
  static @Nullable OutputStream observeCopy(
      @This Object entity, @Argument(0) @Nullable OutputStream destination) {
    ResponseObserver observer = OBSERVERS.get(entity);
    return observer == null || destination == null
        ? destination
        : observer.observeCopy(destination);
  }

  /** The entity may read its own content, which must not be captured twice. */
  @Before(
      type = {PROXY, DECOMPRESSING},
      method = "writeTo")
  static @Nullable ResponseObserver beginCopy(@This Object entity) {
    return OBSERVERS.remove(entity);
  }

  @After(
      type = {PROXY, DECOMPRESSING},
      method = "writeTo")
  static void endCopy(@State @Nullable ResponseObserver observer) {
    if (observer != null) {
      observer.finishCall();
    }
  }
}
