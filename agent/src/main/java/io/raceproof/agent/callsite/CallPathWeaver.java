package io.raceproof.agent.callsite;

import io.raceproof.agent.site.CallPath;
import io.raceproof.agent.site.CodeOwner;
import io.raceproof.agent.site.SiteCapture;
import io.raceproof.agent.util.AgentLog;
import io.raceproof.agent.weave.MethodRewriter;
import io.raceproof.agent.weave.Weaver;
import io.raceproof.protocol.concurrent.DaemonThreads;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.charset.StandardCharsets;
import java.security.ProtectionDomain;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Retransforms the application methods on frequent stacks to maintain a {@link CallPath}. Every
 * method whose code calls one of those is woven too, even if it has never run, so that a rare
 * caller of a shared method cannot have a frequent caller's call path. Thread-safe.
 */
public final class CallPathWeaver implements ClassFileTransformer, SiteCapture.StackWeaver {
  /** Earlier JDKs drop parameter names when they reconstitute a class file (JDK-8240908). */
  private static final boolean NEEDS_CACHED_CLASS_FILES = Runtime.version().feature() < 19;

  /** A longer method could grow past the size that HotSpot compiles. */
  private static final int MAX_INSTRUCTION_COUNT = 1500;

  private static final int MAJOR_VERSION_OFFSET = 6;
  private static final long BATCH_DELAY_NANOS = 1_000_000_000;

  private final Instrumentation instrumentation;

  private final CalledMethodsTable calledMethods = new CalledMethodsTable();

  /** The signatures of the methods on frequent stacks, by class name. */
  private final Map<String, Set<Integer>> methodsOnStacks = new ConcurrentHashMap<>();

  private final Set<Integer> signaturesOnStacks = ConcurrentHashMap.newKeySet();

  // Guarded by this: what the next batch must retransform.
  private Set<String> addedClasses = new HashSet<>();
  private Set<Integer> addedSignatures = new HashSet<>();

  private CallPathWeaver(Instrumentation instrumentation) {
    this.instrumentation = instrumentation;
  }

  /** Must run before any application class loads. */
  public static SiteCapture.StackWeaver install(Instrumentation instrumentation) {

    CallPathWeaver weaver = new CallPathWeaver(instrumentation);
    instrumentation.addTransformer(weaver, true);
    return weaver;
  }

  @Override
  public void weaveCurrentStack(Runnable onWoven) {
    List<StackWalker.StackFrame> frames =
        StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
            .walk(
                stack ->
                    stack
                        .takeWhile(frame -> !SiteCapture.isTaskBoundary(frame.getClassName()))
                        .toList());
    synchronized (this) {
      boolean scheduled = !addedClasses.isEmpty();
      for (StackWalker.StackFrame frame : frames) {
        String className = SiteCapture.findApplicationClass(frame.getClassName());
        if (className == null) {
          continue;
        }
        int signature = CalledMethods.hashSignature(frame.getMethodName(), frame.getDescriptor());
        if (methodsOnStacks
            .computeIfAbsent(className, name -> ConcurrentHashMap.newKeySet())
            .add(signature)) {
          addedClasses.add(className);
        }
        if (signaturesOnStacks.add(signature)) {
          addedSignatures.add(signature);
        }
      }
      if (!scheduled && !addedClasses.isEmpty()) {
        DaemonThreads.startThread("raceproof-weaver", () -> runBatch(onWoven));
      }
    }
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String internalName,
      @Nullable Class<?> redefined,
      @Nullable ProtectionDomain domain,
      byte[] classFile) {
    String className = internalName == null ? null : internalName.replace('/', '.');
    if (loader == null || className == null || !CodeOwner.isStableApplicationClass(className)) {
      return null;
    }
    try {
      ClassReader reader = new ClassReader(classFile);
      if ("java/lang/Record".equals(reader.getSuperName())
          && hasAttribute(classFile, "RuntimeVisible")) {
        return null; // Retransforming an annotated record breaks it (JDK-8315575, JDK-8376185).
      }
      CalledMethods called = new CalledMethods(reader);
      calledMethods.addVersion(loader, className, called);
      if ((!methodsOnStacks.containsKey(className) && !called.containsAny(signaturesOnStacks))
          || reader.readUnsignedShort(MAJOR_VERSION_OFFSET) < Opcodes.V1_7) {
        // Any result makes the JVM keep the original class file.
        return NEEDS_CACHED_CLASS_FILES && hasAttribute(classFile, "MethodParameters")
            ? classFile
            : null;
      }
      Weaver.checkAgentVisible(loader);
      ClassWriter writer = new ClassWriter(reader, 0);
      reader.accept(
          MethodRewriter.createVisitor(
              writer,
              (access, name, descriptor, output) ->
                  weaveMethod(className, access, name, descriptor, output)),
          ClassReader.EXPAND_FRAMES);
      return writer.toByteArray();
    } catch (ClassNotFoundException | RuntimeException unweavable) {
      // The sites of a stack with an unwoven frame come from backtraces.
      return classFile;
    }
  }

  private static boolean hasAttribute(byte[] classFile, String namePrefix) {
    return new String(classFile, StandardCharsets.ISO_8859_1).contains(namePrefix);
  }

  private MethodVisitor weaveMethod(
      String className,
      int methodAccess,
      String methodName,
      String descriptor,
      MethodVisitor output) {
    return new MethodNode(Opcodes.ASM9, methodAccess, methodName, descriptor, null, null) {
      @Override
      public void visitEnd() {
        boolean woven =
            !name.startsWith("<")
                && instructions.size() <= MAX_INSTRUCTION_COUNT
                && isOnOrBesideStack(className, this);
        accept(
            woven
                ? new InvocationTracker(
                    access, desc, output, CallPath.computeMethodId(className, name))
                : output);
      }
    };
  }

  private boolean isOnOrBesideStack(String className, MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof MethodInsnNode call
          && !CalledMethods.isJdkOwner(call.owner)
          && signaturesOnStacks.contains(CalledMethods.hashSignature(call.name, call.desc))) {
        return true;
      }
    }
    return methodsOnStacks
        .getOrDefault(className, Set.of())
        .contains(CalledMethods.hashSignature(method.name, method.desc));
  }

  /** After a full heap, the sites of a batch that was already taken stay on backtraces. */
  private void runBatch(Runnable onWoven) {
    while (true) {
      LockSupport.parkNanos(BATCH_DELAY_NANOS);
      try {
        retransformBatch(onWoven);
        return;
      } catch (OutOfMemoryError ignored) {
        // No other thread starts until this one has taken its batch.
      }
    }
  }

  private void retransformBatch(Runnable onWoven) {
    Set<String> classNames;
    Set<Integer> signatures;
    synchronized (this) {
      classNames = addedClasses;
      signatures = addedSignatures;
      addedClasses = new HashSet<>();
      addedSignatures = new HashSet<>();
    }
    try {
      // One call is atomic, so no method is woven before its callers.
      instrumentation.retransformClasses(
          Stream.<Class<?>>of(instrumentation.getAllLoadedClasses())
              .filter(type -> needsWeaving(type, classNames, signatures))
              .toArray(Class<?>[]::new));
    } catch (UnmodifiableClassException | RuntimeException | LinkageError | InternalError failure) {
      AgentLog.logWarning("some sites need backtraces, which cost more CPU: " + failure);
    }
    onWoven.run();
  }

  private boolean needsWeaving(Class<?> type, Set<String> classNames, Set<Integer> signatures) {
    return calledMethods.findVersions(type).stream()
        .anyMatch(called -> classNames.contains(type.getName()) || called.containsAny(signatures));
  }
}
