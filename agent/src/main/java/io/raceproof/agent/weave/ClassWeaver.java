package io.raceproof.agent.weave;

import io.raceproof.protocol.codec.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.FieldVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** Applies one hook's advice to one class. Methods without advice are copied unparsed. */
final class ClassWeaver extends ClassVisitor {
  private static final int MAJOR_VERSION_OFFSET = 6;
  private static final int SKIPPED_METHODS = Opcodes.ACC_ABSTRACT | Opcodes.ACC_NATIVE;

  private final Map<String, Type> fieldTypes = new HashMap<>();
  private final MethodWeaver.Owner owner;
  private final String bridgeName;
  private final List<AdviceMethod> adviceMethods;
  private final List<AdviceMethod> unmatched;

  record Result(Bytes classFile, List<AdviceMethod> appliedAdvice) {}

  private ClassWeaver(
      ClassReader reader, ClassWriter writer, String bridgeName, List<AdviceMethod> advice) {
    super(Opcodes.ASM9, writer);
    boolean hasFrames = reader.readUnsignedShort(MAJOR_VERSION_OFFSET) >= Opcodes.V1_6;
    owner =
        new MethodWeaver.Owner(
            reader.getClassName(), fieldTypes, findGetters(reader, advice), hasFrames);
    this.bridgeName = bridgeName;
    adviceMethods = advice;
    unmatched = new ArrayList<>(advice);
  }

  /**
   * Returns the woven class file.
   *
   * @throws IllegalArgumentException if the class lacks a member that the advice requires
   */
  static Result weaveClass(byte[] classFile, String bridgeName, List<AdviceMethod> advice) {
    ClassReader reader = new ClassReader(classFile);
    ClassWriter writer = new ClassWriter(reader, ClassWriter.COMPUTE_MAXS);
    ClassWeaver weaver = new ClassWeaver(reader, writer, bridgeName, advice);
    reader.accept(
        MethodRewriter.createVisitor(weaver, weaver::weaveMethod), ClassReader.EXPAND_FRAMES);
    for (AdviceMethod method : weaver.unmatched) {
      if (!method.optional) {
        throw new IllegalArgumentException("no method " + method);
      }
    }
    List<AdviceMethod> applied = new ArrayList<>(advice);
    applied.removeAll(weaver.unmatched);
    return new Result(Bytes.wrap(writer.toByteArray()), applied);
  }

  @Override
  public FieldVisitor visitField(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      @Nullable Object value) {
    if ((access & Opcodes.ACC_STATIC) == 0) {
      fieldTypes.put(name, Type.getType(descriptor));
    }
    return super.visitField(access, name, descriptor, signature, value);
  }

  private static Map<String, String> findGetters(ClassReader reader, List<AdviceMethod> advice) {
    boolean bound = false;
    for (AdviceMethod method : advice) {
      bound |= method.binds(AdviceMethod.Source.GETTER);
    }
    Map<String, String> descriptors = new HashMap<>();
    if (bound) {
      ClassNode type = new ClassNode();
      reader.accept(type, ClassReader.SKIP_CODE);
      for (MethodNode method : type.methods) {
        if (method.desc.startsWith("()L")) {
          descriptors.put(method.name, method.desc);
        }
      }
    }
    return descriptors;
  }

  private MethodVisitor weaveMethod(
      int access, String name, String descriptor, MethodVisitor output) {
    List<AdviceMethod> matching = new ArrayList<>();
    for (AdviceMethod advice : adviceMethods) {
      boolean publicInstance =
          (access & (Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC)) == Opcodes.ACC_PUBLIC;
      if ((access & SKIPPED_METHODS) == 0
          && (publicInstance || advice.role != AdviceMethod.Role.INSTEAD)
          && ((access & Opcodes.ACC_BRIDGE) == 0
              ? advice.matches(name, descriptor)
              : advice.matchesExactly(name, descriptor))) {
        matching.add(advice);
      }
    }
    if (matching.isEmpty()) {
      return output;
    }
    unmatched.removeAll(matching);
    return new MethodNode(Opcodes.ASM9, access, name, descriptor, null, null) {
      @Override
      public void visitEnd() {
        new MethodWeaver(owner, this, bridgeName).weaveAdvice(matching);
        accept(output);
      }
    };
  }
}
