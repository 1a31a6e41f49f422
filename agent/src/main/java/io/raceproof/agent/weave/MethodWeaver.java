package io.raceproof.agent.weave;

import io.raceproof.agent.weave.AdviceMethod.Binding;
import io.raceproof.agent.weave.AdviceMethod.Role;
import io.raceproof.agent.weave.AdviceMethod.Source;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * Inserts advice calls into one method, whose frames must be expanded. New locals follow the
 * method's own and are appended to its frames, so no class is loaded to recompute them. Single use.
 */
final class MethodWeaver {
  /** The class that declares the method. */
  record Owner(
      String name,
      Map<String, Type> fieldTypes,
      Map<String, String> getterDescriptors,
      boolean hasFrames) {}

  private final Owner owner;
  private final MethodNode method;
  private final String bridgeName;
  private final Type[] argumentTypes;
  private final Type returnType;
  private final MethodNode fragment = new MethodNode();
  private final GeneratorAdapter code;
  private final List<AdviceMethod> afterAdvice = new ArrayList<>();
  private final List<Object> addedFrameTypes = new ArrayList<>();
  private final Map<String, Integer> stateSlots = new HashMap<>();
  private final Map<Integer, Integer> argumentCopySlots = new HashMap<>();
  private int nextSlot;

  MethodWeaver(Owner owner, MethodNode method, String bridgeName) {
    this.owner = owner;
    this.method = method;
    this.bridgeName = bridgeName;
    argumentTypes = Type.getArgumentTypes(method.desc);
    returnType = Type.getReturnType(method.desc);
    code = new GeneratorAdapter(fragment, method.access, method.name, method.desc);
    nextSlot = method.maxLocals;
  }

  void weaveAdvice(List<AdviceMethod> adviceMethods) {
    for (AdviceMethod advice : adviceMethods) {
      if (advice.role == Role.AFTER || advice.role == Role.RECOVER) {
        afterAdvice.add(advice);
      } else if (advice.role == Role.AT_CALL) {
        replaceReceivers(advice);
      } else {
        generateBefore(advice);
      }
    }
    copyBoundArguments();
    AbstractInsnNode[] body = method.instructions.toArray();
    LabelNode rangeStart = new LabelNode();
    fragment.instructions.add(rangeStart);
    method.instructions.insert(fragment.instructions);
    boolean catches = !method.name.equals("<init>") && hasThrownBinding();
    LabelNode handler = new LabelNode();
    for (AbstractInsnNode instruction : body) {
      if (instruction instanceof FrameNode frame) {
        frame.local = extendLocals(frame.local);
      } else if (instruction.getOpcode() >= Opcodes.IRETURN
          && instruction.getOpcode() <= Opcodes.RETURN) {
        if (catches) {
          closeRange(rangeStart, handler);
        }
        generateReturn();
        rangeStart = new LabelNode();
        fragment.instructions.add(rangeStart);
        method.instructions.insertBefore(instruction, fragment.instructions);
      }
    }
    if (catches) {
      method.tryCatchBlocks.add(new TryCatchBlockNode(rangeStart, handler, handler, null));
      generateHandler(handler);
      method.instructions.add(fragment.instructions);
    }
  }

  private void replaceReceivers(AdviceMethod advice) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call
          && call.name.equals(advice.calledMethod)
          && call.desc.startsWith("()")) {
        invokeBridge(advice);
        code.checkCast(Type.getObjectType(call.owner));
        method.instructions.insertBefore(call, fragment.instructions);
      }
    }
  }

  private boolean hasThrownBinding() {
    for (AdviceMethod advice : afterAdvice) {
      if (advice.binds(Source.THROWN)) {
        return true;
      }
    }
    return false;
  }

  private void closeRange(LabelNode start, LabelNode handler) {
    LabelNode end = new LabelNode();
    fragment.visitInsn(Opcodes.NOP); // An exception range must not be empty.
    fragment.instructions.add(end);
    method.tryCatchBlocks.add(new TryCatchBlockNode(start, end, handler, null));
  }

  private void generateBefore(AdviceMethod advice) {
    invokeAdvice(advice, false);
    Type result = AdviceMethod.eraseType(advice.getReturnType());
    if (advice.role == Role.REPLACE_ARGUMENT) {
      convertValue(result, argumentTypes[advice.replacedArgument]);
      code.storeArg(advice.replacedArgument);
    } else if (advice.role == Role.SKIP_BODY || advice.role == Role.INSTEAD) {
      Label proceed = new Label();
      code.dup();
      code.ifNull(proceed);
      if (advice.role == Role.INSTEAD) {
        fragment.visitMethodInsn(
            Opcodes.INVOKESTATIC,
            Type.getInternalName(BridgeSupport.class),
            "unmaskNull",
            "(Ljava/lang/Object;)Ljava/lang/Object;",
            false);
      }
      if (returnType.getSort() != Type.VOID) {
        convertValue(result, returnType);
      }
      code.returnValue();
      code.mark(proceed);
      List<Object> locals = getReceiverLocals();
      for (Type type : argumentTypes) {
        locals.add(toFrameType(type));
      }
      generateFrame(locals, "java/lang/Object");
      code.pop();
    } else if (result.getSort() != Type.VOID) {
      stateSlots.put(advice.owner, storeNewLocal(result));
    }
  }

  /** The body may overwrite its arguments, so advice that runs after it reads copies. */
  private void copyBoundArguments() {
    for (AdviceMethod advice : afterAdvice) {
      for (Binding binding : advice.bindings) {
        int index = binding.argumentIndex();
        if (index >= 0 && !argumentCopySlots.containsKey(index)) {
          code.loadArg(index);
          argumentCopySlots.put(index, storeNewLocal(argumentTypes[index]));
        }
      }
    }
  }

  private void generateReturn() {
    boolean hasResult = returnType.getSort() != Type.VOID;
    for (AdviceMethod advice : afterAdvice) {
      if (advice.role == Role.RECOVER) {
        continue;
      }
      if (hasResult) {
        fragment.visitVarInsn(returnType.getOpcode(Opcodes.ISTORE), nextSlot);
      }
      invokeAdvice(advice, false);
      if (advice.getReturnType().getSort() != Type.VOID) {
        convertValue(AdviceMethod.eraseType(advice.getReturnType()), returnType);
      } else if (hasResult) {
        loadLocal(returnType, nextSlot);
      }
    }
  }

  private void generateHandler(LabelNode handler) {
    fragment.instructions.add(handler);
    generateFrame(getReceiverLocals(), "java/lang/Throwable");
    fragment.visitVarInsn(Opcodes.ASTORE, nextSlot);
    for (AdviceMethod advice : afterAdvice) {
      if (advice.role == Role.AFTER && advice.binds(Source.THROWN)) {
        invokeAdvice(advice, true);
        discardResult(advice.getReturnType());
      }
    }
    for (AdviceMethod advice : afterAdvice) {
      if (advice.role == Role.RECOVER) {
        generateRecovery(advice);
      }
    }
    loadLocal(AdviceMethod.OBJECT, nextSlot);
    code.throwException();
  }

  private void discardResult(Type type) {
    if (type.getSize() > 0) {
      fragment.visitInsn(type.getSize() == 2 ? Opcodes.POP2 : Opcodes.POP);
    }
  }

  /** The operand stack must be empty, and the exception in the local at {@code nextSlot}. */
  private void generateRecovery(AdviceMethod advice) {
    Label rethrow = new Label();
    invokeAdvice(advice, true);
    code.dup();
    code.ifNull(rethrow);
    code.checkCast(returnType);
    code.returnValue();
    code.mark(rethrow);
    if (owner.hasFrames) {
      List<Object> locals = extendLocals(getReceiverLocals());
      locals.add("java/lang/Throwable");
      fragment.visitFrame(
          Opcodes.F_NEW, locals.size(), locals.toArray(), 1, new Object[] {"java/lang/Object"});
    }
    code.pop();
  }

  /** The result or exception, if any, is in the local at {@code nextSlot}. */
  private void invokeAdvice(AdviceMethod advice, boolean threw) {
    for (Binding binding : advice.bindings) {
      Type expected = AdviceMethod.eraseType(binding.type());
      Type actual = expected;
      switch (binding.source()) {
        case THIS -> code.loadThis();
        case METHOD_NAME -> code.push(method.name);
        case METHOD_SIGNATURE ->
            code.push(method.name + method.desc.substring(0, method.desc.indexOf(')') + 1));
        case ARGUMENTS -> loadArguments();
        case ARGUMENT -> {
          actual = argumentTypes[binding.argumentIndex()];
          Integer copySlot = argumentCopySlots.get(binding.argumentIndex());
          if (copySlot == null) {
            code.loadArg(binding.argumentIndex());
          } else {
            loadLocal(actual, copySlot);
          }
        }
        case FIELD -> {
          actual = owner.fieldTypes.get(binding.memberName());
          if (actual == null) {
            throw new IllegalArgumentException("no field " + binding.memberName());
          }
          code.loadThis();
          code.getField(Type.getObjectType(owner.name), binding.memberName(), actual);
        }
        case GETTER -> invokeGetter(binding.memberName());
        case STATE -> loadLocal(expected, stateSlots.getOrDefault(advice.owner, -1));
        case THROWN -> loadLocal(expected, threw ? nextSlot : -1);
        case RETURN -> {
          boolean hasResult = !threw && returnType.getSort() != Type.VOID;
          actual = hasResult ? returnType : expected;
          loadLocal(actual, hasResult ? nextSlot : -1);
        }
      }
      convertValue(actual, expected);
    }
    invokeBridge(advice);
  }

  private void invokeGetter(String name) {
    String descriptor = owner.getterDescriptors.get(name);
    if (descriptor == null) {
      fragment.visitInsn(Opcodes.ACONST_NULL);
    } else {
      code.loadThis();
      fragment.visitMethodInsn(Opcodes.INVOKEVIRTUAL, owner.name, name, descriptor, false);
    }
  }

  private void loadArguments() {
    code.push(argumentTypes.length);
    code.newArray(AdviceMethod.OBJECT);
    for (int index = 0; index < argumentTypes.length; index++) {
      code.dup();
      code.push(index);
      code.loadArg(index);
      code.valueOf(argumentTypes[index]);
      code.arrayStore(AdviceMethod.OBJECT);
    }
  }

  private void invokeBridge(AdviceMethod advice) {
    fragment.visitMethodInsn(
        Opcodes.INVOKESTATIC,
        bridgeName,
        advice.getBridgeName(),
        advice.getBridgeDescriptor(),
        false);
  }

  /** Pushes the local, or zero if {@code slot} is negative. */
  private void loadLocal(Type type, int slot) {
    if (slot < 0) {
      BridgeGenerator.pushZero(fragment, type);
    } else {
      fragment.visitVarInsn(type.getOpcode(Opcodes.ILOAD), slot);
    }
  }

  private void convertValue(Type from, Type to) {
    if (from.equals(to)) {
      return;
    }
    if (to.equals(AdviceMethod.OBJECT)) {
      code.valueOf(from);
    } else if (from.equals(AdviceMethod.OBJECT)) {
      code.unbox(to);
    } else {
      throw new IllegalArgumentException(
          "cannot bind " + from + " to " + to + " in " + method.name);
    }
  }

  private int storeNewLocal(Type type) {
    int slot = nextSlot;
    nextSlot += type.getSize();
    addedFrameTypes.add(toFrameType(type));
    fragment.visitVarInsn(type.getOpcode(Opcodes.ISTORE), slot);
    return slot;
  }

  private List<Object> getReceiverLocals() {
    List<Object> locals = new ArrayList<>();
    if ((method.access & Opcodes.ACC_STATIC) == 0) {
      locals.add(owner.name);
    }
    return locals;
  }

  private void generateFrame(List<Object> locals, String stackType) {
    if (owner.hasFrames) {
      Object[] extended = extendLocals(locals).toArray();
      fragment.visitFrame(Opcodes.F_NEW, extended.length, extended, 1, new Object[] {stackType});
    }
  }

  private List<Object> extendLocals(List<Object> locals) {
    List<Object> extended = new ArrayList<>(locals);
    int slotCount = 0;
    for (Object type : locals) {
      slotCount += Opcodes.LONG.equals(type) || Opcodes.DOUBLE.equals(type) ? 2 : 1;
    }
    for (; slotCount < method.maxLocals; slotCount++) {
      extended.add(Opcodes.TOP);
    }
    extended.addAll(addedFrameTypes);
    return extended;
  }

  private static Object toFrameType(Type type) {
    return switch (type.getSort()) {
      case Type.LONG -> Opcodes.LONG;
      case Type.FLOAT -> Opcodes.FLOAT;
      case Type.DOUBLE -> Opcodes.DOUBLE;
      case Type.ARRAY, Type.OBJECT -> type.getInternalName();
      default -> Opcodes.INTEGER;
    };
  }
}
