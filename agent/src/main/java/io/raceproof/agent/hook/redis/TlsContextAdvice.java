package io.raceproof.agent.hook.redis;

import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.This;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** Finds the keys and trusted certificates of a client's TLS engine, which does not expose them. */
final class TlsContextAdvice {
  private static final WeakIdentityMap<SSLEngine, SSLContext> CONTEXTS = new WeakIdentityMap<>();

  private TlsContextAdvice() {}

  @After(type = "javax.net.ssl.SSLContext", method = "createSSLEngine(Ljava/lang/String;I)")
  static void saveContext(@This SSLContext context, @Return SSLEngine engine) {
    CONTEXTS.put(engine, context);
  }

  static @Nullable SSLContext findContext(SSLEngine engine) {
    return CONTEXTS.get(engine);
  }
}
