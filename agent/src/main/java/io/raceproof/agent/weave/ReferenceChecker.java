package io.raceproof.agent.weave;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Checks, before advice is woven, that every library method and field that it can reach exists.
 * Unlike advice, a hook's listeners and interceptors run outside any bridge, where a {@link
 * LinkageError} would reach the application. It reads class files and loads no class. A class that
 * is absent altogether belongs to an optional module or another version, whose objects the hook
 * never meets. Not thread-safe.
 */
final class ReferenceChecker {
  private final Map<String, byte[]> hookClassFiles;
  private final ClassLoader loader;
  private final Map<String, Optional<ClassNode>> classes = new HashMap<>();
  private final Set<MethodNode> reached = new HashSet<>();
  private final Deque<MethodNode> unchecked = new ArrayDeque<>();

  /** {@code hookClassFiles} holds the hook's package by internal name. */
  ReferenceChecker(Map<String, byte[]> hookClassFiles, ClassLoader loader) {
    this.hookClassFiles = hookClassFiles;
    this.loader = loader;
  }

  /** Throws an {@link IllegalArgumentException} that names the first missing member. */
  void checkAdvice(List<AdviceMethod> adviceMethods) throws IOException {
    for (AdviceMethod advice : adviceMethods) {
      checkMember(
          ClassInjector.getOriginalName(advice.owner),
          advice.name,
          ClassInjector.getOriginalName(advice.descriptor));
    }
    while (!unchecked.isEmpty()) {
      for (AbstractInsnNode instruction : unchecked.remove().instructions) {
        checkInstruction(instruction);
      }
    }
  }

  private void checkInstruction(AbstractInsnNode instruction) throws IOException {
    if (instruction instanceof MethodInsnNode call) {
      checkMember(call.owner, call.name, call.desc);
    } else if (instruction instanceof FieldInsnNode field) {
      checkMember(field.owner, field.name, field.desc);
    } else if (instruction instanceof InvokeDynamicInsnNode lambda) {
      for (Object argument : lambda.bsmArgs) {
        if (argument instanceof Handle target) {
          checkMember(target.getOwner(), target.getName(), target.getDesc());
        }
      }
    }
  }

  private void checkMember(String owner, String name, String descriptor) throws IOException {
    boolean inHook = hookClassFiles.containsKey(owner);
    if (!inHook
        && (owner.startsWith("java/")
            || owner.startsWith("io/raceproof/")
            || owner.startsWith("["))) {
      return;
    }
    if (!resolveMember(owner, name, descriptor)) {
      throw new IllegalArgumentException("no member " + owner.replace('/', '.') + "." + name);
    }
    if (inHook && name.equals("<init>")) {
      addOverrides(readClass(owner).orElseThrow());
    }
  }

  /** The library calls only the methods that its own version of a supertype declares. */
  private void addOverrides(ClassNode type) throws IOException {
    for (MethodNode method : type.methods) {
      boolean virtual =
          (method.access & (Opcodes.ACC_STATIC | Opcodes.ACC_PRIVATE)) == 0
              && !method.name.equals("<init>");
      if (virtual && resolveInherited(type, method.name, method.desc)) {
        addMethod(method);
      }
    }
  }

  /** Returns false if the member is known not to exist. A method of the hook is checked in turn. */
  private boolean resolveMember(String owner, String name, String descriptor) throws IOException {
    ClassNode type = readClass(owner).orElse(null);
    if (type == null) {
      return true;
    }
    for (MethodNode method : type.methods) {
      if (method.name.equals(name) && method.desc.equals(descriptor)) {
        addMethod(method);
        return true;
      }
    }
    for (FieldNode field : type.fields) {
      if (field.name.equals(name) && field.desc.equals(descriptor)) {
        return true;
      }
    }
    return !name.equals("<init>") && resolveInherited(type, name, descriptor);
  }

  private boolean resolveInherited(ClassNode type, String name, String descriptor)
      throws IOException {
    if (type.superName != null && resolveMember(type.superName, name, descriptor)) {
      return true;
    }
    for (String interfaceName : type.interfaces) {
      if (resolveMember(interfaceName, name, descriptor)) {
        return true;
      }
    }
    return false;
  }

  private void addMethod(MethodNode method) {
    if (reached.add(method)) {
      unchecked.add(method);
    }
  }

  /** Only the hook's own classes are read with their code. */
  private Optional<ClassNode> readClass(String internalName) throws IOException {
    Optional<ClassNode> type = classes.get(internalName);
    if (type == null) {
      byte[] hookClassFile = hookClassFiles.get(internalName);
      if (hookClassFile != null) {
        type = Optional.of(parseClass(hookClassFile, ClassReader.SKIP_FRAMES));
      } else {
        try (InputStream input = loader.getResourceAsStream(internalName + ".class")) {
          type =
              input == null
                  ? Optional.empty()
                  : Optional.of(parseClass(input.readAllBytes(), ClassReader.SKIP_CODE));
        }
      }
      classes.put(internalName, type);
    }
    return type;
  }

  private static ClassNode parseClass(byte[] classFile, int options) {
    ClassNode type = new ClassNode();
    new ClassReader(classFile).accept(type, options | ClassReader.SKIP_DEBUG);
    return type;
  }
}
