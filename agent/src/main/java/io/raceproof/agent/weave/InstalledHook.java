package io.raceproof.agent.weave;

import io.raceproof.agent.util.AgentLog;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.protocol.batch.UnwatchedOperation;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The run-time state of one {@link Hook}. A hook that does not fit its library turns off
 * permanently, including the advice that is already woven, and is reported as unwatched. An
 * injected hook turns off only in that library's class loader. Thread-safe.
 */
final class InstalledHook {
  private final int id;
  private final Hook hook;
  private final ClassInjector injector;
  private final UnwatchedCounter unwatched;
  private final String bridgeName;

  /** This hook stands for the bootstrap loader. */
  private final WeakIdentityMap<Object, Boolean> bridgedLoaders = new WeakIdentityMap<>();

  private final WeakIdentityMap<ClassLoader, Boolean> disabledLoaders = new WeakIdentityMap<>();
  private final AtomicBoolean failureLogged = new AtomicBoolean();
  private volatile @Nullable List<AdviceMethod> adviceMethods;
  private volatile boolean enabled = true;

  InstalledHook(int id, Hook hook, ClassInjector injector, UnwatchedCounter unwatched) {
    this.id = id;
    this.hook = hook;
    this.injector = injector;
    this.unwatched = unwatched;
    String name = hook.packageName().replace('.', '/') + "/GeneratedBridge" + id;
    bridgeName = hook.injected() ? ClassInjector.getInjectedName(name) : name;
  }

  boolean isEnabled(@Nullable ClassLoader loader) {
    return enabled && (loader == null || disabledLoaders.get(loader) == null);
  }

  List<AdviceMethod> findAdvice(String className) throws IOException {
    for (String prefix : hook.typePrefixes()) {
      if (className.startsWith(prefix)) {
        List<AdviceMethod> matching = new ArrayList<>();
        for (AdviceMethod advice : getAdviceMethods()) {
          if (advice.matchesType(className)) {
            matching.add(advice);
          }
        }
        return matching;
      }
    }
    return List.of();
  }

  /** Returns the woven class file, or null if this hook does not change the class. */
  byte @Nullable [] weaveClass(
      Module module, @Nullable ClassLoader loader, String className, byte[] classFile) {
    try {
      List<AdviceMethod> advice = enabled ? findAdvice(className) : List.of();
      if (advice.isEmpty() || !isEnabled(loader)) {
        return null;
      }
      Weaver.checkAgentVisible(loader);
      ClassWeaver.Result woven = ClassWeaver.weaveClass(classFile, bridgeName, advice);
      if (hook.injected() && loader != null) {
        new ReferenceChecker(injector.readPackage(hook.packageName(), ""), loader)
            .checkAdvice(woven.appliedAdvice());
      }
      defineBridge(loader);
      if (loader != null) {
        injector.addReadEdge(module, loader);
      }
      return woven.classFile().unwrap();
    } catch (IllegalStateException stoppedLoader) {
      // An undeployed application's loader refuses look-ups, which says nothing about the others.
      unwatched.reportHookFailure(hook.library(), "cannot weave " + className);
      return null;
    } catch (IOException | ReflectiveOperationException | RuntimeException | LinkageError failure) {
      disable(loader, className + ": " + failure.getMessage());
      return null;
    }
  }

  /** Runs on the first advice call, outside any transformer, since it may load library classes. */
  void injectHelpers(@Nullable ClassLoader loader) {
    try {
      if (hook.injected()) {
        injector.injectPackage(hook.packageName(), loader);
      }
    } catch (IOException | ReflectiveOperationException | RuntimeException failure) {
      disable(loader, String.valueOf(failure.getCause() == null ? failure : failure.getCause()));
    }
  }

  void reportFailure(@Nullable ClassLoader loader, Throwable failure) {
    if (failure instanceof LinkageError) {
      disable(loader, failure.toString());
    } else {
      unwatched.reportFailure(hook.library(), failure);
    }
    // Logging needs heap and stack.
    if (!(failure instanceof VirtualMachineError) && failureLogged.compareAndSet(false, true)) {
      AgentLog.logFailure("advice of hook " + hook.library() + " failed", failure);
    }
  }

  private void disable(@Nullable ClassLoader loader, String reason) {
    if (hook.injected() && loader != null) {
      disabledLoaders.put(loader, true);
    } else {
      enabled = false;
    }
    BridgeSupport.markHookDisabled();
    AgentLog.logWarning("hook " + hook.library() + " is off: unsupported version: " + reason);
    unwatched.reportHookFailure(hook.library(), UnwatchedOperation.DISABLED_HOOK_PREFIX + reason);
  }

  /** A definition calls the loader and takes its parents' locks, so it holds none of its own. */
  private void defineBridge(@Nullable ClassLoader loader)
      throws IOException, ReflectiveOperationException {
    ClassLoader target = hook.injected() ? loader : null;
    Object key = target == null ? this : target;
    if (bridgedLoaders.get(key) != null) {
      return;
    }
    try {
      injector.defineClass(
          bridgeName, BridgeGenerator.generateBridge(bridgeName, id, getAdviceMethods()), target);
    } catch (InvocationTargetException failure) {
      // A plain LinkageError reports that another thread has defined it.
      if (failure.getTargetException().getClass() != LinkageError.class) {
        throw failure;
      }
    }
    bridgedLoaders.put(key, true);
  }

  private List<AdviceMethod> getAdviceMethods() throws IOException {
    List<AdviceMethod> methods = adviceMethods;
    if (methods == null) {
      methods = new ArrayList<>();
      for (byte[] classFile : injector.readPackage(hook.packageName(), "Advice").values()) {
        methods.addAll(
            AdviceMethod.readAll(
                hook.injected() ? ClassInjector.renameForInjection(classFile) : classFile));
      }
      adviceMethods = methods;
    }
    return methods;
  }
}
