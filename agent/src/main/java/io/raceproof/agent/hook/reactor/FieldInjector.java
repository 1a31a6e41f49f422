package io.raceproof.agent.hook.reactor;

import io.raceproof.agent.context.AsyncContext;
import io.raceproof.agent.context.TracedJob;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Implements {@link TracedSubscriber} and {@link TracedPublisher} in Reactor's classes, and {@link
 * TracedJob} in Kotlin's coroutines.
 */
final class FieldInjector {
  static final String COROUTINE = "kotlinx/coroutines/AbstractCoroutine";

  private static final String PACKAGE = ReactorTransformer.PACKAGE;
  private static final Set<String> CALLBACK_NAMES =
      Set.of("onSubscribe", "onNext", "onError", "onComplete", "request", "run");
  private static final Set<String> DOWNSTREAM_TYPES =
      Set.of("reactor/core/CoreSubscriber", "reactor/core/Fuseable$ConditionalSubscriber");
  private static final Type CONTEXT = Type.getType(AsyncContext.class);
  private static final Type ROLE = Type.getType(SubscriberRole.class);
  private static final String FIELD_PREFIX = "raceproof";
  private static final int METHOD_ACCESS = Opcodes.ACC_PUBLIC | Opcodes.ACC_SYNTHETIC;

  private FieldInjector() {}

  /** Returns null for a class that needs no field. */
  static byte @Nullable [] injectFields(ClassReader reader) {
    ClassNode type = new ClassNode();
    reader.accept(type, 0);
    if (type.name.equals(PACKAGE + "Mono") || type.name.equals(PACKAGE + "Flux")) {
      addProperty(type, TracedPublisher.class, "Assembly", Type.getType(Assembly.class));
    } else if (type.name.equals(COROUTINE)) {
      addProperty(type, TracedJob.class, "State", Type.getType(Object.class));
    } else if (isSubscriber(type)) {
      addContext(type, findRole(type.name));
    } else {
      return null;
    }
    ClassWriter writer = new ClassWriter(reader, ClassWriter.COMPUTE_MAXS);
    type.accept(writer);
    return writer.toByteArray();
  }

  /** A subclass's field would hide that of a superclass with another role. */
  private static boolean isSubscriber(ClassNode type) {
    return (type.access & Opcodes.ACC_INTERFACE) == 0
        && findRole(type.superName) == SubscriberRole.OPERATOR
        && type.methods.stream()
            .anyMatch(
                method ->
                    (method.access & Opcodes.ACC_STATIC) == 0
                        && CALLBACK_NAMES.contains(method.name));
  }

  private static SubscriberRole findRole(String internalName) {
    return SubscriberRole.findRole(internalName.substring(internalName.lastIndexOf('/') + 1));
  }

  private static void addContext(ClassNode type, SubscriberRole role) {
    for (MethodNode method : type.methods) {
      if (method.name.equals("<init>")) {
        InsnList code = new InsnList();
        code.add(new VarInsnNode(Opcodes.ALOAD, 0));
        code.add(loadRole(role));
        int slot = findDownstreamSlot(method);
        code.add(
            slot < 0 ? new InsnNode(Opcodes.ACONST_NULL) : new VarInsnNode(Opcodes.ALOAD, slot));
        code.add(
            new MethodInsnNode(
                Opcodes.INVOKEVIRTUAL,
                ROLE.getInternalName(),
                "createContext",
                Type.getMethodDescriptor(CONTEXT, Type.getType(Object.class))));
        code.add(accessField(Opcodes.PUTFIELD, type, "Context", CONTEXT));
        method.instructions.insert(code);
      }
    }
    addProperty(type, TracedSubscriber.class, "Context", CONTEXT);
    InsnList getter = addMethod(type, "getRaceproofRole", Type.getMethodDescriptor(ROLE));
    getter.add(loadRole(role));
    getter.add(new InsnNode(Opcodes.ARETURN));
  }

  private static int findDownstreamSlot(MethodNode constructor) {
    int slot = 1;
    for (Type parameter : Type.getArgumentTypes(constructor.desc)) {
      if (parameter.getSort() == Type.OBJECT
          && DOWNSTREAM_TYPES.contains(parameter.getInternalName())) {
        return slot;
      }
      slot += parameter.getSize();
    }
    return -1;
  }

  private static void addProperty(ClassNode type, Class<?> accessors, String name, Type valueType) {
    type.interfaces.add(Type.getInternalName(accessors));
    type.visitField(
        Opcodes.ACC_PRIVATE | Opcodes.ACC_TRANSIENT | Opcodes.ACC_SYNTHETIC,
        FIELD_PREFIX + name,
        valueType.getDescriptor(),
        null,
        null);
    InsnList getter = addMethod(type, "getRaceproof" + name, Type.getMethodDescriptor(valueType));
    getter.add(new VarInsnNode(Opcodes.ALOAD, 0));
    getter.add(accessField(Opcodes.GETFIELD, type, name, valueType));
    getter.add(new InsnNode(Opcodes.ARETURN));
    InsnList setter =
        addMethod(type, "setRaceproof" + name, Type.getMethodDescriptor(Type.VOID_TYPE, valueType));
    setter.add(new VarInsnNode(Opcodes.ALOAD, 0));
    setter.add(new VarInsnNode(Opcodes.ALOAD, 1));
    setter.add(accessField(Opcodes.PUTFIELD, type, name, valueType));
    setter.add(new InsnNode(Opcodes.RETURN));
  }

  private static InsnList addMethod(ClassNode type, String name, String descriptor) {
    MethodNode method = new MethodNode(METHOD_ACCESS, name, descriptor, null, null);
    type.methods.add(method);
    return method.instructions;
  }

  private static FieldInsnNode accessField(
      int opcode, ClassNode type, String name, Type valueType) {
    return new FieldInsnNode(opcode, type.name, FIELD_PREFIX + name, valueType.getDescriptor());
  }

  private static FieldInsnNode loadRole(SubscriberRole role) {
    return new FieldInsnNode(
        Opcodes.GETSTATIC, ROLE.getInternalName(), role.name(), ROLE.getDescriptor());
  }
}
