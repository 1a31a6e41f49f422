package io.raceproof.agent.callsite;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * A subtype of {@link Queue} outside the JDK. It is read from class files, because a transformer
 * must not load the application's classes.
 */
final class QueueSubtype {
  private final Set<String> visitedNames = new HashSet<>();
  private final Set<Class<?>> jdkSupertypes = new HashSet<>();

  /** By the name and descriptor of the method that a bridge calls. */
  private final Map<String, String> bridgeDescriptors = new HashMap<>();

  private QueueSubtype() {}

  /** Returns null if {@code internalName} is no queue, or if its class files are unavailable. */
  static @Nullable QueueSubtype readType(ClassLoader loader, String internalName) {
    QueueSubtype type = new QueueSubtype();
    try {
      type.readHierarchy(loader, internalName);
    } catch (IOException | ClassNotFoundException | RuntimeException unreadable) {
      return null;
    }
    return type.isSubtypeOf(Queue.class) ? type : null;
  }

  boolean isSubtypeOf(Class<?> jdkType) {
    for (Class<?> supertype : jdkSupertypes) {
      if (jdkType.isAssignableFrom(supertype)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the descriptor of the generic method that an override narrows, else the argument. */
  String eraseDescriptor(String name, String descriptor) {
    return bridgeDescriptors.getOrDefault(name + descriptor, descriptor);
  }

  private void readHierarchy(ClassLoader loader, String internalName)
      throws IOException, ClassNotFoundException {
    if (internalName.startsWith("java/")) {
      jdkSupertypes.add(
          Class.forName(
              internalName.replace('/', '.'), false, ClassLoader.getPlatformClassLoader()));
      return;
    }
    if (!visitedNames.add(internalName)) {
      return;
    }
    ClassReader reader;
    try (InputStream input = loader.getResourceAsStream(internalName + ".class")) {
      if (input == null) {
        throw new ClassNotFoundException(internalName);
      }
      reader = new ClassReader(input);
    }
    readHierarchy(loader, reader.getSuperName());
    for (String interfaceName : reader.getInterfaces()) {
      readHierarchy(loader, interfaceName);
    }
    if (isSubtypeOf(Queue.class)) {
      reader.accept(new BridgeReader(), ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
    }
  }

  private final class BridgeReader extends ClassVisitor {
    BridgeReader() {
      super(Opcodes.ASM9);
    }

    @Override
    public @Nullable MethodVisitor visitMethod(
        int access,
        String bridgeName,
        String bridgeDescriptor,
        @Nullable String signature,
        String @Nullable [] exceptions) {
      if ((access & Opcodes.ACC_BRIDGE) == 0) {
        return null;
      }
      return new MethodVisitor(api) {
        @Override
        public void visitMethodInsn(
            int opcode, String owner, String name, String descriptor, boolean isInterface) {
          if (name.equals(bridgeName) && !descriptor.equals(bridgeDescriptor)) {
            bridgeDescriptors.put(name + descriptor, bridgeDescriptor);
          }
        }
      };
    }
  }
}
