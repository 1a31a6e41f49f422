package io.raceproof.agent.callsite;

import java.io.IOException;
import java.io.InputStream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;

/** Decides from class files whether one class may resolve another. Names are internal names. */
final class ClassAccess {
  private ClassAccess() {}

  /** Returns false if {@code loader} has no readable class file for {@code targetName}. */
  static boolean isAccessible(ClassLoader loader, String callerName, String targetName) {
    String packageName = getPackageName(targetName);
    try (InputStream input = loader.getResourceAsStream(targetName + ".class")) {
      return input != null
          && (packageName.equals(getPackageName(callerName))
              || ((new ClassReader(input).getAccess() & Opcodes.ACC_PUBLIC) != 0
                  && isExported(packageName, getPackageName(callerName))));
    } catch (IOException | RuntimeException unreadable) {
      return false;
    }
  }

  private static boolean isExported(String packageName, String callerPackageName) {
    for (Module module : ModuleLayer.boot().modules()) {
      if (module.getPackages().contains(packageName)) {
        return module.isExported(packageName) || module.getPackages().contains(callerPackageName);
      }
    }
    return true;
  }

  private static String getPackageName(String className) {
    return className.substring(0, Math.max(0, className.lastIndexOf('/'))).replace('/', '.');
  }
}
