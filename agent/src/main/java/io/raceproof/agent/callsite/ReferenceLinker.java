package io.raceproof.agent.callsite;

import io.raceproof.agent.context.AgentRuntime;
import java.lang.invoke.CallSite;
import java.lang.invoke.LambdaConversionException;
import java.lang.invoke.LambdaMetafactory;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.concurrent.atomic.AtomicLong;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Links a reference to a replaced method. It has no call to rewrite, so it is pointed at an adapter
 * that makes the call. The adapter has a class of its own: in the referencing class, a call from
 * another thread would wait for that class's initializer, which may be waiting for the call.
 * Thread-safe.
 */
public final class ReferenceLinker {
  private static final String ADAPTER_NAME = "invoke";
  private static final Replacements REPLACEMENTS =
      new Replacements(AgentRuntime.getBackend().isReplay());
  private static final AtomicLong ADAPTER_COUNT = new AtomicLong();

  private ReferenceLinker() {}

  /** Replaces {@link LambdaMetafactory#metafactory} as a bootstrap method. */
  public static CallSite linkReference(
      MethodHandles.Lookup caller,
      String methodName,
      MethodType factoryType,
      MethodType methodType,
      MethodHandle target,
      MethodType instantiatedType)
      throws LambdaConversionException {
    MethodHandle implementation = target;
    try {
      implementation = defineAdapter(caller, target, factoryType);
    } catch (ReflectiveOperationException | RuntimeException | LinkageError failure) {
      AgentRuntime.getBackend().reportFailure("time-and-random", failure);
    }
    return LambdaMetafactory.metafactory(
        caller, methodName, factoryType, methodType, implementation, instantiatedType);
  }

  private static MethodHandle defineAdapter(
      MethodHandles.Lookup caller, MethodHandle target, MethodType factoryType)
      throws ReflectiveOperationException {
    MethodHandleInfo method = caller.revealDirect(target);
    boolean hasReceiver =
        method.getReferenceKind() != MethodHandleInfo.REF_invokeStatic
            && method.getReferenceKind() != MethodHandleInfo.REF_newInvokeSpecial;
    // A bound reference links only if the parameter has exactly the captured receiver's type.
    MethodType adapterType =
        hasReceiver && factoryType.parameterCount() > 0
            ? target.type().changeParameterType(0, factoryType.parameterType(0))
            : target.type();
    ClassWriter writer = new ClassWriter(0);
    writer.visit(
        Opcodes.V1_8,
        Opcodes.ACC_FINAL | Opcodes.ACC_SUPER | Opcodes.ACC_SYNTHETIC,
        Type.getInternalName(caller.lookupClass())
            + "$$RaceproofReference$"
            + ADAPTER_COUNT.incrementAndGet(),
        null,
        "java/lang/Object",
        null);
    writeAdapter(
        writer,
        new CallResolver(
            REPLACEMENTS,
            caller.lookupClass().getClassLoader(),
            Type.getInternalName(caller.lookupClass())),
        adapterType.toMethodDescriptorString(),
        method,
        hasReceiver ? target.type().parameterType(0) : method.getDeclaringClass());
    return caller.findStatic(caller.defineClass(writer.toByteArray()), ADAPTER_NAME, adapterType);
  }

  private static void writeAdapter(
      ClassWriter writer,
      CallResolver resolver,
      String descriptor,
      MethodHandleInfo method,
      Class<?> owner) {
    int access = Opcodes.ACC_STATIC | Opcodes.ACC_SYNTHETIC;
    MethodVisitor code =
        new CallRewriter(
            writer.visitMethod(access, ADAPTER_NAME, descriptor, null, null), resolver, 0);
    code.visitCode();
    if (method.getReferenceKind() == MethodHandleInfo.REF_newInvokeSpecial) {
      code.visitTypeInsn(Opcodes.NEW, Type.getInternalName(owner));
      code.visitInsn(Opcodes.DUP);
    }
    int slotCount = 0;
    for (Type parameter : Type.getArgumentTypes(descriptor)) {
      code.visitVarInsn(parameter.getOpcode(Opcodes.ILOAD), slotCount);
      slotCount += parameter.getSize();
    }
    int opcode =
        switch (method.getReferenceKind()) {
          case MethodHandleInfo.REF_invokeStatic -> Opcodes.INVOKESTATIC;
          case MethodHandleInfo.REF_newInvokeSpecial -> Opcodes.INVOKESPECIAL;
          default -> owner.isInterface() ? Opcodes.INVOKEINTERFACE : Opcodes.INVOKEVIRTUAL;
        };
    code.visitMethodInsn(
        opcode,
        Type.getInternalName(owner),
        method.getName(),
        method.getMethodType().toMethodDescriptorString(),
        owner.isInterface());
    code.visitInsn(Type.getReturnType(descriptor).getOpcode(Opcodes.IRETURN));
    code.visitMaxs(slotCount + 2, slotCount);
    code.visitEnd();
  }
}
