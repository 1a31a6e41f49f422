package io.raceproof.agent.callsite;

import io.raceproof.agent.site.CodeOwner;
import io.raceproof.agent.weave.UnwatchedCounter;
import io.raceproof.agent.weave.Weaver;
import java.lang.instrument.ClassFileTransformer;
import java.security.ProtectionDomain;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;

/**
 * Rewrites calls in application classes, where advice on the callee would be bypassed by a JIT
 * intrinsic or would also see the libraries' own calls. Thread-safe.
 */
public final class CallSiteTransformer implements ClassFileTransformer {

  /** Libraries whose clock readings and random values become the application's data or checks. */
  private static final String[] VALUE_LIBRARIES = {
    "io.jsonwebtoken.",
    "com.auth0.jwt.",
    "com.nimbusds.jwt.",
    "org.joda.time.DateTimeUtils",
    "org.springframework.security.oauth2.jwt.",
    "org.springframework.session.MapSession",
    "org.springframework.security.web.csrf.",
    "org.springframework.security.crypto.bcrypt.",
    "org.springframework.session.web.",
    "org.springframework.data.auditing.",
    "org.springframework.retry.",
    "org.redisson.RedissonMapCache",
    "org.redisson.RedissonSetCache",
    "org.redisson.RedissonRateLimiter",
    "org.hibernate.id.",
    "org.hibernate.generator.",
    "org.hibernate.tuple.TimestampGenerators",
    "org.apache.commons.lang3.Random",
    "io.github.resilience4j.retry."
  };

  /** Libraries that sleep on the application's behalf. */
  private static final String[] SLEEP_LIBRARIES = {
    "com.google.common.util.concurrent.Uninterruptibles",
    "org.apache.commons.lang3.ThreadUtils",
    "org.apache.commons.io.ThreadUtils"
  };

  private final Replacements replacements;
  private final Replacements sleepReplacements = Replacements.createForSleeps();
  private final UnwatchedCounter unwatched;

  public CallSiteTransformer(UnwatchedCounter unwatched, boolean replay) {
    replacements = new Replacements(replay);
    this.unwatched = unwatched;
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String internalName,
      @Nullable Class<?> redefined,
      @Nullable ProtectionDomain domain,
      byte[] classFile) {
    if (loader == null || internalName == null) {
      return null;
    }
    String className = internalName.replace('/', '.');
    boolean sleepsOnly = CodeOwner.hasPrefix(className, SLEEP_LIBRARIES);
    if (!sleepsOnly
        && CodeOwner.classifyName(className) != CodeOwner.APPLICATION
        && !CodeOwner.hasPrefix(className, VALUE_LIBRARIES)) {
      return null;
    }
    try {
      ClassReader reader = new ClassReader(classFile);
      CallResolver resolver =
          new CallResolver(sleepsOnly ? sleepReplacements : replacements, loader, className);
      if (!referencesReplacedMethod(reader, resolver)) {
        return null;
      }
      Weaver.checkAgentVisible(loader);
      return ClassRewriter.rewriteClass(reader, resolver);
    } catch (ClassNotFoundException | RuntimeException failure) {
      unwatched.reportHookFailure("time-and-random", "cannot rewrite " + className);
      return null;
    }
  }

  private static boolean referencesReplacedMethod(ClassReader reader, CallResolver resolver) {
    for (MethodReference method : MethodReference.readAll(reader)) {
      if (resolver.mayReplace(method)) {
        return true;
      }
    }
    return false;
  }
}
