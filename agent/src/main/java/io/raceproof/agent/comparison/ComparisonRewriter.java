package io.raceproof.agent.comparison;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.gate.Comparison.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;

/**
 * Passes a copy of each comparison's operands in one method to {@link ComparisonLog}. It adds no
 * branch and no local variable, so it changes no stack map frame. Used once.
 */
final class ComparisonRewriter extends MethodNode {
  private static final String LOG = Type.getInternalName(ComparisonLog.class);
  private static final String OBJECT = "Ljava/lang/Object;";
  private static final int ADDED_STACK_SLOTS = 4;

  /** Methods of any class that compare their two operands, counting the receiver. */
  private static final Set<String> COMPARING_METHODS =
      Set.of(
          "areEqual",
          "compare",
          "compareTo",
          "contains",
          "containsKey",
          "contentEquals",
          "endsWith",
          "equal",
          "equals",
          "equalsIgnoreCase",
          "get",
          "max",
          "min",
          "startsWith");

  /** Methods that search one of their two operands for the other, if both are texts or patterns. */
  private static final Set<String> SEARCHING_METHODS =
      Set.of("contains", "endsWith", "indexOf", "matcher", "matches", "startsWith");

  private final MethodVisitor output;
  private final long methodHash;
  private int siteCount;

  ComparisonRewriter(
      String owner, int access, String name, String descriptor, MethodVisitor output) {
    super(Opcodes.ASM9, access, name, descriptor, null, null);
    this.output = output;
    methodHash = Hashing.hashText(owner + "." + name + descriptor);
  }

  @Override
  public void visitEnd() {
    AbstractInsnNode previous = null;
    for (AbstractInsnNode instruction : instructions.toArray()) {
      if (instruction.getOpcode() >= 0) {
        instructions.insertBefore(instruction, createRecording(instruction, previous));
        previous = instruction;
      }
    }
    tryCatchBlocks.stream()
        .filter(block -> block.type != null)
        .map(block -> findNext(block.handler))
        .distinct()
        .forEach(handler -> instructions.insertBefore(handler, recordTest(Opcodes.ICONST_1)));
    maxStack += ADDED_STACK_SLOTS;
    accept(output);
  }

  /** Returns no instructions unless {@code instruction} compares something. */
  private InsnList createRecording(
      AbstractInsnNode instruction, @Nullable AbstractInsnNode previous) {
    int opcode = instruction.getOpcode();
    if (opcode >= Opcodes.IFEQ && opcode <= Opcodes.IFLE) {
      return isBoolean(previous)
          ? recordTest(Opcodes.DUP)
          : isComparisonResult(previous)
              ? new InsnList()
              : recordOperands(
                  Type.INT_TYPE, findOperator(instruction), Opcodes.DUP, Opcodes.ICONST_0);
    }
    if (opcode >= Opcodes.IF_ICMPEQ && opcode <= Opcodes.IF_ICMPLE) {
      return recordPair(Type.INT_TYPE, findOperator(instruction));
    }
    return switch (opcode) {
      case Opcodes.IF_ACMPEQ, Opcodes.IF_ACMPNE -> recordPair(Type.getType(OBJECT), Operator.EQUAL);
      case Opcodes.IFNULL, Opcodes.IFNONNULL -> recordNullTest();
      case Opcodes.LCMP -> recordPair(Type.LONG_TYPE, findOperator(findNext(instruction)));
      case Opcodes.DCMPL, Opcodes.DCMPG ->
          recordPair(Type.DOUBLE_TYPE, findOperator(findNext(instruction)));
      case Opcodes.IREM -> recordPair(Type.INT_TYPE, Operator.REMAINDER);
      case Opcodes.LREM -> recordPair(Type.LONG_TYPE, Operator.REMAINDER);
      case Opcodes.TABLESWITCH, Opcodes.LOOKUPSWITCH ->
          isStringHash(previous)
              ? new InsnList()
              : recordSwitch(listNumberLabels(instruction), /* boxesValue= */ true);
      default -> instruction instanceof MethodInsnNode call ? recordCall(call) : new InsnList();
    };
  }

  private InsnList recordCall(MethodInsnNode call) {
    List<Type> operands = new ArrayList<>(List.of(Type.getArgumentTypes(call.desc)));
    if (call.getOpcode() != Opcodes.INVOKESTATIC) {
      operands.add(0, Type.getType(OBJECT));
    }
    InsnList code = new InsnList();
    if (operands.size() == 2
        && SEARCHING_METHODS.contains(call.name)
        && operands.stream().allMatch(ComparisonRewriter::isReference)) {
      code.add(new InsnNode(Opcodes.DUP2));
      code.add(createSiteId());
      code.add(invokeLog("recordSearch", "(" + OBJECT + OBJECT + "I)V"));
    }
    if (operands.size() == 2
        && COMPARING_METHODS.contains(call.name)
        && (operands.get(0).equals(operands.get(1))
            || (isReference(operands.get(0)) && isReference(operands.get(1))))) {
      boolean bounds = call.name.equals("min") || call.name.equals("max");
      code.add(recordPair(operands.get(0), bounds ? Operator.LESS : findOperator(findNext(call))));
    } else if (isStringHash(call)) {
      return recordSwitch(listTextLabels(findNext(call)), /* boxesValue= */ false);
    } else if (call.name.equals("ordinal") && operands.equals(List.of(Type.getType(OBJECT)))) {
      code.add(new InsnNode(Opcodes.DUP));
      code.add(createSiteId());
      code.add(invokeLog("recordOrdinal", "(" + OBJECT + "I)V"));
    } else if (call.name.equals("signum") && call.owner.equals("java/math/BigDecimal")) {
      code.add(new InsnNode(Opcodes.DUP));
      code.add(new LdcInsnNode("0"));
      code.add(recordOperands(Type.getType(OBJECT), findOperator(findNext(call))));
    }
    return code;
  }

  /** Records the two values of {@code type} on top of the stack, and leaves them there. */
  private InsnList recordPair(Type type, Operator operator) {
    if (type.getSize() == 1) {
      return isReference(type) || type.equals(Type.INT_TYPE)
          ? recordOperands(type, operator, Opcodes.DUP2)
          : new InsnList();
    }
    InsnList code = recordOperands(type, operator, Opcodes.DUP2_X2); // right, left
    code.add(new InsnNode(Opcodes.DUP2_X2));
    code.add(new InsnNode(Opcodes.POP2));
    return code;
  }

  /** {@code loadOpcodes} put the operands on the stack. */
  @SuppressWarnings("EnumOrdinal")
  private InsnList recordOperands(Type type, Operator operator, int... loadOpcodes) {
    InsnList code = new InsnList();
    for (int opcode : loadOpcodes) {
      code.add(new InsnNode(opcode));
    }
    code.add(createSiteId());
    code.add(new InsnNode(Opcodes.ICONST_0 + operator.ordinal()));
    code.add(
        switch (type.getSort()) {
          case Type.INT -> invokeLog("recordInts", "(IIII)V");
          case Type.LONG -> invokeLog("recordLongs", "(JJII)J");
          case Type.DOUBLE -> invokeLog("recordDoubles", "(DDII)D");
          default -> invokeLog("recordObjects", "(" + OBJECT + OBJECT + "II)V");
        });
    return code;
  }

  /** {@code loadOpcode} puts the outcome on the stack. */
  private InsnList recordTest(int loadOpcode) {
    InsnList code = new InsnList();
    code.add(new InsnNode(loadOpcode));
    code.add(createSiteId());
    code.add(invokeLog("recordTest", "(ZI)V"));
    return code;
  }

  private InsnList recordNullTest() {
    InsnList code = new InsnList();
    code.add(new InsnNode(Opcodes.DUP));
    code.add(createSiteId());
    code.add(invokeLog("recordNullTest", "(" + OBJECT + "I)V"));
    return code;
  }

  private InsnList recordSwitch(List<String> labels, boolean boxesValue) {
    InsnList code = new InsnList();
    if (labels.isEmpty()) {
      return code;
    }
    code.add(new InsnNode(Opcodes.DUP));
    if (boxesValue) {
      code.add(
          new MethodInsnNode(
              Opcodes.INVOKESTATIC, "java/lang/Integer", "valueOf", "(I)Ljava/lang/Integer;"));
    }
    int labelCount = Math.min(labels.size(), ComparisonLog.MAX_ALTERNATIVE_COUNT);
    code.add(
        new LdcInsnNode(String.join(ComparisonLog.LABEL_SEPARATOR, labels.subList(0, labelCount))));
    code.add(createSiteId());
    code.add(invokeLog("recordSwitch", "(" + OBJECT + "Ljava/lang/String;I)V"));
    return code;
  }

  private static List<String> listNumberLabels(AbstractInsnNode instruction) {
    List<String> labels = new ArrayList<>();
    if (instruction instanceof TableSwitchInsnNode table) {
      for (int index = 0; index < table.labels.size(); index++) {
        if (!table.labels.get(index).equals(table.dflt)) {
          labels.add(Integer.toString(table.min + index));
        }
      }
    } else {
      ((LookupSwitchInsnNode) instruction).keys.forEach(key -> labels.add(key.toString()));
    }
    return labels;
  }

  /** A switch on a string branches by its hash, and each case then loads the value and a label. */
  private static List<String> listTextLabels(@Nullable AbstractInsnNode instruction) {
    List<LabelNode> cases = List.of();
    if (instruction instanceof TableSwitchInsnNode table) {
      cases = table.labels;
    } else if (instruction instanceof LookupSwitchInsnNode lookup) {
      cases = lookup.labels;
    }
    List<String> labels = new ArrayList<>();
    for (LabelNode start : cases) {
      if (findNext(findNext(start)) instanceof LdcInsnNode load
          && load.cst instanceof String text
          && text.length() <= ComparisonLog.MAX_OPERAND_LENGTH) {
        labels.add(text);
      }
    }
    return labels;
  }

  private static boolean isBoolean(@Nullable AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return call.desc.endsWith(")Z");
    }
    if (instruction instanceof FieldInsnNode field) {
      return field.desc.equals("Z");
    }
    return instruction != null && instruction.getOpcode() == Opcodes.INSTANCEOF;
  }

  /** Whether {@code instruction} pushes the result of a recorded comparison. */
  private static boolean isComparisonResult(@Nullable AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return call.name.startsWith("compare");
    }
    int opcode = instruction == null ? Opcodes.NOP : instruction.getOpcode();
    return opcode >= Opcodes.LCMP && opcode <= Opcodes.DCMPG;
  }

  /** A result that no branch tests at once may be used in any way, as an equality's is. */
  private static Operator findOperator(@Nullable AbstractInsnNode branch) {
    return switch (branch == null ? Opcodes.NOP : branch.getOpcode()) {
      case Opcodes.IFLT, Opcodes.IFGE, Opcodes.IF_ICMPLT, Opcodes.IF_ICMPGE -> Operator.LESS;
      case Opcodes.IFGT, Opcodes.IFLE, Opcodes.IF_ICMPGT, Opcodes.IF_ICMPLE -> Operator.GREATER;
      default -> Operator.EQUAL;
    };
  }

  /** Skips labels, line numbers and frames. */
  private static @Nullable AbstractInsnNode findNext(@Nullable AbstractInsnNode instruction) {
    AbstractInsnNode next = instruction == null ? null : instruction.getNext();
    while (next != null && next.getOpcode() < 0) {
      next = next.getNext();
    }
    return next;
  }

  private static boolean isStringHash(@Nullable AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        && call.owner.equals("java/lang/String")
        && call.name.equals("hashCode");
  }

  private static boolean isReference(Type type) {
    return type.getSort() >= Type.ARRAY;
  }

  private LdcInsnNode createSiteId() {
    return new LdcInsnNode((int) Hashing.combineHashes(methodHash, siteCount++));
  }

  private static MethodInsnNode invokeLog(String method, String descriptor) {
    return new MethodInsnNode(Opcodes.INVOKESTATIC, LOG, method, descriptor, false);
  }
}
