package io.raceproof.replay.schedule;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.run.Run;
import io.raceproof.sandbox.testbed.Testbed;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Finds the strings and enum constants that a service's bytecode tests for equality. */
final class ComparedConstants {
  private static final Set<String> EQUALITY_METHODS = Set.of("equals", "equalsIgnoreCase");

  /** The instructions between a constant and its comparison, which load the other operand. */
  private static final int MAX_DISTANCE = 6;

  private record Method(String service, String className, String name) {}

  private ComparedConstants() {}

  /** Lists those of the methods on the stacks of the steps of {@code run}. */
  static List<String> listConstants(Run run, Testbed testbed) {
    return run.streamEvents()
        .map(Event::site)
        .flatMap(
            site ->
                site.frames().stream()
                    .map(
                        frame -> new Method(site.service(), frame.className(), frame.methodName())))
        .distinct()
        .flatMap(
            method ->
                testbed.findClassFile(method.service, method.className).stream()
                    .flatMap(classFile -> listConstants(classFile, method.name).stream()))
        .distinct()
        .toList();
  }

  static List<String> listConstants(Bytes classFile, String methodName) {
    ClassNode type = new ClassNode();
    try {
      new ClassReader(classFile.unwrap())
          .accept(type, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
    } catch (RuntimeException unsupported) {
      return List.of();
    }
    List<String> constants = new ArrayList<>();
    for (MethodNode method : type.methods) {
      for (AbstractInsnNode instruction : method.instructions) {
        String constant = method.name.equals(methodName) ? findConstant(instruction) : null;
        if (constant != null && !constant.isBlank() && precedesComparison(instruction)) {
          constants.add(constant);
        }
      }
    }
    return constants;
  }

  private static @Nullable String findConstant(AbstractInsnNode instruction) {
    if (instruction instanceof FieldInsnNode field) {
      return field.getOpcode() == Opcodes.GETSTATIC && field.desc.equals("L" + field.owner + ";")
          ? field.name
          : null;
    }
    return instruction instanceof LdcInsnNode load && load.cst instanceof String text ? text : null;
  }

  private static boolean precedesComparison(AbstractInsnNode constant) {
    AbstractInsnNode next = constant.getNext();
    for (int distance = 0;
        next != null && distance <= MAX_DISTANCE;
        distance++, next = next.getNext()) {
      if (next instanceof MethodInsnNode call && EQUALITY_METHODS.contains(call.name)) {
        return true;
      } else if (next.getType() == AbstractInsnNode.JUMP_INSN) {
        return next.getOpcode() == Opcodes.IF_ACMPEQ || next.getOpcode() == Opcodes.IF_ACMPNE;
      }
    }
    return false;
  }
}
