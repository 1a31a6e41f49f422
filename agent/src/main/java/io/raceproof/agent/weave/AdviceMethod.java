package io.raceproof.agent.weave;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** One {@link Advice} method, read from its class file without loading the class. Immutable. */
final class AdviceMethod {
  static final Type OBJECT = Type.getObjectType("java/lang/Object");
  private static final String ANNOTATION_PREFIX = "Lio/raceproof/agent/weave/Advice$";

  /** When the advice runs, and what becomes of its result. */
  enum Role {
    BEFORE,
    REPLACE_ARGUMENT,
    SKIP_BODY,
    INSTEAD,
    AT_CALL,
    AFTER,
    RECOVER
  }

  enum Source {
    THIS,
    ARGUMENT,
    FIELD,
    GETTER,
    STATE,
    RETURN,
    THROWN,
    METHOD_NAME,
    METHOD_SIGNATURE,
    ARGUMENTS
  }

  /** Where one parameter's value comes from. */
  record Binding(Source source, int argumentIndex, String memberName, Type type) {}

  final String owner;
  final String name;
  final String descriptor;
  final Role role;

  final boolean optional;
  final int replacedArgument;
  final String calledMethod;
  final List<Binding> bindings = new ArrayList<>();
  private final List<String> types;
  private final List<String> methodPatterns;

  private AdviceMethod(String owner, MethodNode method, AnnotationNode annotation) {
    this.owner = owner;
    name = method.name;
    descriptor = method.desc;
    types = getValue(annotation, "type", List.of());
    methodPatterns = getValue(annotation, "method", List.of());
    optional = getValue(annotation, "optional", false);
    replacedArgument = getValue(annotation, "replaceArgument", -1);
    calledMethod = getValue(annotation, "call", "");
    if (!calledMethod.isEmpty()) {
      role = Role.AT_CALL;
    } else if (getSimpleName(annotation).equals("After")) {
      role = Role.AFTER;
    } else if (getSimpleName(annotation).equals("Recover")) {
      role = Role.RECOVER;
    } else if (getSimpleName(annotation).equals("Instead")) {
      role = Role.INSTEAD;
    } else if (replacedArgument >= 0) {
      role = Role.REPLACE_ARGUMENT;
    } else {
      role = getValue(annotation, "skipBody", false) ? Role.SKIP_BODY : Role.BEFORE;
    }
    Type[] parameterTypes = Type.getArgumentTypes(descriptor);
    for (int index = 0; index < parameterTypes.length; index++) {
      bindings.add(readBinding(method, index, parameterTypes[index]));
    }
  }

  static List<AdviceMethod> readAll(byte[] classFile) {
    ClassNode adviceClass = new ClassNode();
    new ClassReader(classFile).accept(adviceClass, ClassReader.SKIP_CODE);
    List<AdviceMethod> methods = new ArrayList<>();
    for (MethodNode method : adviceClass.methods) {
      AnnotationNode annotation = findAnnotation(method.invisibleAnnotations);
      if (annotation != null) {
        methods.add(new AdviceMethod(adviceClass.name, method, annotation));
      }
    }
    return methods;
  }

  static Type eraseType(Type type) {
    return type.getSort() >= Type.ARRAY ? OBJECT : type;
  }

  boolean matchesType(String className) {
    for (String pattern : types) {
      if (matchesWildcard(pattern, className)) {
        return true;
      }
    }
    return false;
  }

  private static boolean matchesWildcard(String pattern, String name) {
    int index = pattern.indexOf('*');
    return index < 0
        ? pattern.equals(name)
        : name.regionMatches(0, pattern, 0, index) && name.endsWith(pattern.substring(index + 1));
  }

  boolean matches(String methodName, String methodDescriptor) {
    for (String pattern : methodPatterns) {
      if (matchesWildcard(pattern, methodName)
          || (pattern.startsWith(methodName)
              && methodDescriptor.startsWith(pattern.substring(methodName.length())))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a pattern has the whole descriptor, which is the only way to select a bridge method.
   */
  boolean matchesExactly(String methodName, String methodDescriptor) {
    for (String pattern : methodPatterns) {
      if (pattern.equals(methodName.concat(methodDescriptor))) {
        return true;
      }
    }
    return false;
  }

  Type getReturnType() {
    return Type.getReturnType(descriptor);
  }

  boolean binds(Source source) {
    for (Binding binding : bindings) {
      if (binding.source == source) {
        return true;
      }
    }
    return false;
  }

  String getBridgeName() {
    return owner.substring(owner.lastIndexOf('/') + 1) + "$" + name;
  }

  String getBridgeDescriptor() {
    Type[] erased = new Type[bindings.size()];
    for (int index = 0; index < erased.length; index++) {
      erased[index] = eraseType(bindings.get(index).type);
    }
    return Type.getMethodDescriptor(eraseType(getReturnType()), erased);
  }

  @Override
  public String toString() {
    return String.join(" or ", methodPatterns);
  }

  private static Binding readBinding(MethodNode method, int index, Type type) {
    AnnotationNode annotation =
        method.invisibleParameterAnnotations == null
            ? null
            : findAnnotation(method.invisibleParameterAnnotations[index]);
    if (annotation == null) {
      throw new IllegalArgumentException(
          "parameter " + index + " of advice " + method.name + " has no binding annotation");
    }
    return switch (getSimpleName(annotation)) {
      case "This" -> new Binding(Source.THIS, -1, "", type);
      case "Argument" -> new Binding(Source.ARGUMENT, getValue(annotation, "value", 0), "", type);
      case "Field" -> new Binding(Source.FIELD, -1, getValue(annotation, "value", ""), type);
      case "Getter" -> new Binding(Source.GETTER, -1, getValue(annotation, "value", ""), type);
      case "Arguments" -> new Binding(Source.ARGUMENTS, -1, "", type);
      case "MethodSignature" -> new Binding(Source.METHOD_SIGNATURE, -1, "", type);
      case "State" -> new Binding(Source.STATE, -1, "", type);
      case "Return" -> new Binding(Source.RETURN, -1, "", type);
      case "Thrown" -> new Binding(Source.THROWN, -1, "", type);
      default -> new Binding(Source.METHOD_NAME, -1, "", type);
    };
  }

  private static @Nullable AnnotationNode findAnnotation(@Nullable List<AnnotationNode> nodes) {
    if (nodes != null) {
      for (AnnotationNode node : nodes) {
        if (node.desc.startsWith(ANNOTATION_PREFIX)) {
          return node;
        }
      }
    }
    return null;
  }

  private static String getSimpleName(AnnotationNode annotation) {
    return annotation.desc.substring(ANNOTATION_PREFIX.length(), annotation.desc.length() - 1);
  }

  @SuppressWarnings("unchecked")
  private static <T> T getValue(AnnotationNode annotation, String element, T defaultValue) {
    List<Object> values = annotation.values;
    for (int index = 0; values != null && index < values.size(); index += 2) {
      if (values.get(index).equals(element)) {
        return (T) values.get(index + 1);
      }
    }
    return defaultValue;
  }
}
