package io.raceproof.agent.replay;

import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Redirects the JDK's synchronizers to {@link TimedWaits}. Stateless. */
final class TimedWaitRewriter implements ClassFileTransformer {
  private static final String PACKAGE = "java/util/concurrent/";
  private static final String REPLACEMENT_OWNER = Type.getInternalName(TimedWaits.class);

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
    "locks/AbstractQueued",
    "locks/StampedLock"
  };

  private TimedWaitRewriter() {}

  static void install(Instrumentation instrumentation) {
    // Initializes the replacements while no synchronizer calls them.
    TimedWaits.nanoTime();
    instrumentation.addTransformer(new TimedWaitRewriter(), true);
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
    if (name == null || !isSynchronizer(name)) {
      return null;
    }
    ClassReader reader = new ClassReader(classFile);
    ClassWriter writer = new ClassWriter(reader, 0);
    reader.accept(new CallRedirector(writer), 0);
    return writer.toByteArray();
  }

  private static boolean isSynchronizer(String internalName) {
    for (String prefix : SYNCHRONIZERS) {
      if (internalName.startsWith(PACKAGE) && internalName.startsWith(prefix, PACKAGE.length())) {
        return true;
      }
    }
    return false;
  }

  private static final class CallRedirector extends ClassVisitor {
    CallRedirector(ClassVisitor output) {
      super(Opcodes.ASM9, output);
    }

    @Override
    public MethodVisitor visitMethod(
        int access,
        String name,
        String descriptor,
        @Nullable String signature,
        String @Nullable [] exceptions) {
      return new MethodVisitor(
          api, super.visitMethod(access, name, descriptor, signature, exceptions)) {
        @Override
        public void visitMethodInsn(
            int opcode, String owner, String callee, String calleeDescriptor, boolean isInterface) {
          boolean redirected =
              (owner.equals("java/lang/System") && callee.equals("nanoTime"))
                  || (owner.equals(PACKAGE + "locks/LockSupport") && callee.equals("parkNanos"));
          super.visitMethodInsn(
              opcode,
              redirected ? REPLACEMENT_OWNER : owner,
              callee,
              calleeDescriptor,
              isInterface);
        }
      };
    }
  }
}
