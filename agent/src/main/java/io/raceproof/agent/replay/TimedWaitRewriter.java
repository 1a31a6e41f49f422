package io.raceproof.agent.replay;

import io.raceproof.agent.weave.MethodRewriter;
import io.raceproof.agent.weave.UnwatchedCounter;
import io.raceproof.agent.weave.Weaver;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.charset.StandardCharsets;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Redirects the JDK's synchronizers, and other classes' sleeps and timed monitor waits, to {@link
 * TimedWaits}. Thread-safe.
 */
final class TimedWaitRewriter implements ClassFileTransformer {
  private static final String PACKAGE = "java/util/concurrent/";
  private static final String REPLACEMENT_OWNER = Type.getInternalName(TimedWaits.class);

  private static final MethodRewriter SYNCHRONIZER_REWRITER =
      (access, name, descriptor, output) -> new CallRedirector(output, Set.of("nanoTime"));
  private static final MethodRewriter LIBRARY_SYNCHRONIZER_REWRITER =
      (access, name, descriptor, output) ->
          new CallRedirector(output, Set.of("nanoTime", "currentTimeMillis"));
  private static final MethodRewriter SLEEP_REWRITER =
      (access, name, descriptor, output) -> new CallRedirector(output, Set.of());

  /** Prefixes of class names. Every other timed wait in the package delegates to one of these. */
  private static final String[] SYNCHRONIZERS = {
    "CompletableFuture",
    "Exchanger",
    "ForkJoinTask",
    "FutureTask",
    "LinkedTransferQueue",
    "Phaser",
    "SynchronousQueue",
    "AbstractExecutorService",
    "ThreadPerTaskExecutor",
    "TimeUnit",
    "locks/AbstractQueued",
    "locks/StampedLock"
  };

  /** Library classes that read a clock only to count down the timeout of a wait. */
  private static final Set<String> LIBRARY_SYNCHRONIZERS =
      Set.of(
          "com/google/common/util/concurrent/AbstractFuture",
          "com/google/common/util/concurrent/AbstractFutureState",
          "com/google/common/util/concurrent/OverflowAvoidingLockSupport",
          "org/redisson/RedissonCountDownLatch",
          "org/redisson/RedissonFencedLock",
          "org/redisson/RedissonLock",
          "org/redisson/RedissonMultiLock",
          "org/redisson/RedissonSemaphore");

  private final UnwatchedCounter unwatched;

  private TimedWaitRewriter(UnwatchedCounter unwatched) {
    this.unwatched = unwatched;
  }

  static void install(Instrumentation instrumentation, UnwatchedCounter unwatched) {
    // Initializes the replacements while no synchronizer calls them.
    TimedWaits.nanoTime();
    instrumentation.addTransformer(new TimedWaitRewriter(unwatched), true);
    List<Class<?>> loaded = new ArrayList<>();
    for (Class<?> type : instrumentation.getAllLoadedClasses()) {
      if (isSynchronizer(Type.getInternalName(type)) && instrumentation.isModifiableClass(type)) {
        loaded.add(type);
      }
    }
    try {
      instrumentation.retransformClasses(loaded.toArray(new Class<?>[0]));
    } catch (UnmodifiableClassException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String name,
      @Nullable Class<?> redefined,
      @Nullable ProtectionDomain domain,
      byte[] classFile) {
    MethodRewriter rewriter = name == null ? null : selectRewriter(loader, name, classFile);
    if (rewriter == null) {
      return null;
    }
    try {
      Weaver.checkAgentVisible(loader);
      return MethodRewriter.rewriteClass(new ClassReader(classFile), rewriter);
    } catch (ClassNotFoundException hiddenByLoader) {
      return null;
    } catch (RuntimeException failure) {
      unwatched.reportHookFailure("timed-waits", "cannot rewrite " + name);
      return null;
    }
  }

  private static @Nullable MethodRewriter selectRewriter(
      @Nullable ClassLoader loader, String name, byte[] classFile) {
    if (loader == null) {
      return isSynchronizer(name) ? SYNCHRONIZER_REWRITER : null;
    } else if (LIBRARY_SYNCHRONIZERS.contains(name)) {
      return LIBRARY_SYNCHRONIZER_REWRITER;
    }
    return maySleepOrWait(classFile) ? SLEEP_REWRITER : null;
  }

  private static boolean maySleepOrWait(byte[] classFile) {
    // A name in the constant pool follows its length.
    String content = new String(classFile, StandardCharsets.ISO_8859_1);
    return content.contains("\5sleep")
        || content.contains("\4wait")
        || (content.contains("\4join") && content.contains("\4(J)V"));
  }

  private static boolean isSynchronizer(String internalName) {
    for (String prefix : SYNCHRONIZERS) {
      if (internalName.startsWith(PACKAGE) && internalName.startsWith(prefix, PACKAGE.length())) {
        return true;
      }
    }
    return false;
  }

  private static final class CallRedirector extends MethodVisitor {
    /** Empty outside a synchronizer. */
    private final Set<String> clockMethods;

    CallRedirector(MethodVisitor output, Set<String> clockMethods) {
      super(Opcodes.ASM9, output);
      this.clockMethods = clockMethods;
    }

    @Override
    public void visitMethodInsn(
        int opcode, String owner, String callee, String calleeDescriptor, boolean isInterface) {
      if ((!clockMethods.isEmpty() && isClockOrPark(owner, callee))
          || (owner.equals("java/lang/Thread")
              && callee.equals("sleep")
              && calleeDescriptor.startsWith("(J"))) {
        super.visitMethodInsn(opcode, REPLACEMENT_OWNER, callee, calleeDescriptor, false);
      } else if (calleeDescriptor.equals("(J)V") && isMonitorWait(owner, callee)) {
        String withReceiver =
            Type.getMethodDescriptor(Type.VOID_TYPE, Type.getObjectType(owner), Type.LONG_TYPE);
        super.visitMethodInsn(Opcodes.INVOKESTATIC, REPLACEMENT_OWNER, callee, withReceiver, false);
      } else {
        super.visitMethodInsn(opcode, owner, callee, calleeDescriptor, isInterface);
      }
    }

    private boolean isClockOrPark(String owner, String method) {
      return (owner.equals("java/lang/System") && clockMethods.contains(method))
          || (owner.equals(PACKAGE + "locks/LockSupport") && method.equals("parkNanos"));
    }

    private static boolean isMonitorWait(String owner, String method) {
      return method.equals("wait") || (owner.equals("java/lang/Thread") && method.equals("join"));
    }
  }
}
