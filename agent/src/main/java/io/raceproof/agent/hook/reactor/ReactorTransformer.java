package io.raceproof.agent.hook.reactor;

import io.raceproof.agent.site.CodeOwner;
import io.raceproof.agent.weave.UnwatchedCounter;
import io.raceproof.agent.weave.Weaver;
import java.lang.instrument.ClassFileTransformer;
import java.security.ProtectionDomain;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;

/**
 * Makes the changes for Reactor and coroutines that advice cannot: new fields, and new calls in
 * applications.
 */
public final class ReactorTransformer implements ClassFileTransformer {
  static final String PACKAGE = "reactor/core/publisher/";
  private static final String LETTUCE_SUBSCRIPTION = SignalAdvice.LETTUCE.replace('.', '/');

  private final UnwatchedCounter unwatched;

  public ReactorTransformer(UnwatchedCounter unwatched) {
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
    try {
      byte[] rewritten = null;
      if (internalName.startsWith(PACKAGE)
          || internalName.equals(LETTUCE_SUBSCRIPTION)
          || internalName.equals(FieldInjector.COROUTINE)) {
        rewritten = FieldInjector.injectFields(new ClassReader(classFile));
      } else if (CodeOwner.isStableApplicationClass(internalName.replace('/', '.'))) {
        rewritten = AssemblyRewriter.rewriteClass(new ClassReader(classFile));
      }
      if (rewritten != null) {
        Weaver.checkAgentVisible(loader);
      }
      return rewritten;
    } catch (ClassNotFoundException | RuntimeException failure) {
      unwatched.reportHookFailure(SubscriberRole.LIBRARY, "cannot rewrite " + internalName);
      return null;
    }
  }
}
