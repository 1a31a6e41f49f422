package io.raceproof.agent.weave;

import java.io.IOException;
import java.io.InputStream;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.Method;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;

/** Reads the agent's class files and defines them in other class loaders. Thread-safe. */
final class ClassInjector {
  private static final String CLASS_SUFFIX = ".class";

  private final Instrumentation instrumentation;
  private final ZipFile agentJar;
  private final List<ZipEntry> agentEntries = new ArrayList<>();
  private final Object unsafe;
  private final Method defineClass;

  ClassInjector(Instrumentation instrumentation, ZipFile agentJar)
      throws ReflectiveOperationException {
    this.instrumentation = instrumentation;
    this.agentJar = agentJar;
    // Only the bootstrap loader's unnamed module gains access; the application does not.
    Map<String, Set<Module>> exports = Map.of("jdk.internal.misc", Set.of(getClass().getModule()));
    instrumentation.redefineModule(
        Object.class.getModule(), Set.of(), exports, Map.of(), Set.of(), Map.of());
    Class<?> unsafeClass = Class.forName("jdk.internal.misc.Unsafe");
    unsafe = unsafeClass.getDeclaredMethod("getUnsafe").invoke(null);
    defineClass =
        unsafeClass.getDeclaredMethod(
            "defineClass",
            String.class,
            byte[].class,
            int.class,
            int.class,
            ClassLoader.class,
            ProtectionDomain.class);
    for (ZipEntry entry : Collections.list(agentJar.entries())) {
      if (entry.getName().startsWith("io/raceproof/agent/")) {
        agentEntries.add(entry);
      }
    }
  }

  /** Returns the package's class files whose names end in {@code nameSuffix}, by internal name. */
  Map<String, byte[]> readPackage(String packageName, String nameSuffix) throws IOException {
    String directory = packageName.replace('.', '/') + "/";
    String suffix = nameSuffix + CLASS_SUFFIX;
    Map<String, byte[]> classFiles = new LinkedHashMap<>();
    for (ZipEntry entry : agentEntries) {
      String name = entry.getName();
      if (name.startsWith(directory)
          && name.endsWith(suffix)
          && name.indexOf('/', directory.length()) < 0) {
        try (InputStream input = agentJar.getInputStream(entry)) {
          classFiles.put(
              name.substring(0, name.length() - CLASS_SUFFIX.length()), input.readAllBytes());
        }
      }
    }
    return classFiles;
  }

  /**
   * Returns the name of a class's injected copy. It must not exist on the bootstrap class path,
   * where HotSpot first tries to load the types in a lambda's signature.
   */
  static String getInjectedName(String internalName) {
    return internalName.replace("io/raceproof/agent/", "io/raceproof/injected/");
  }

  static String getOriginalName(String injectedName) {
    return injectedName.replace("io/raceproof/injected/", "io/raceproof/agent/");
  }

  /** Gives the class, and its references to its own package, their injected names. */
  static byte[] renameForInjection(byte[] classFile) {
    ClassReader reader = new ClassReader(classFile);
    String directory =
        reader.getClassName().substring(0, reader.getClassName().lastIndexOf('/') + 1);
    Remapper remapper =
        new Remapper(Opcodes.ASM9) {
          @Override
          public String map(String name) {
            boolean inPackage =
                name.startsWith(directory) && name.indexOf('/', directory.length()) < 0;
            return inPackage ? getInjectedName(name) : name;
          }
        };
    ClassWriter writer = new ClassWriter(0);
    reader.accept(new ClassRemapper(writer, remapper), 0);
    return writer.toByteArray();
  }

  void injectPackage(String packageName, @Nullable ClassLoader loader)
      throws IOException, ReflectiveOperationException {
    Map<String, byte[]> pending = new LinkedHashMap<>();
    for (Map.Entry<String, byte[]> original : readPackage(packageName, "").entrySet()) {
      pending.put(getInjectedName(original.getKey()), renameForInjection(original.getValue()));
    }
    for (String name : List.copyOf(pending.keySet())) {
      defineWithSupertypes(name, pending, loader);
    }
  }

  Class<?> defineClass(String internalName, byte[] classFile, @Nullable ClassLoader loader)
      throws ReflectiveOperationException {
    return (Class<?>)
        defineClass.invoke(
            unsafe, internalName.replace('/', '.'), classFile, 0, classFile.length, loader, null);
  }

  /** Lets classes of {@code module} call the classes that were injected into {@code loader}. */
  void addReadEdge(Module module, ClassLoader loader) {
    Module unnamed = loader.getUnnamedModule();
    if (!module.canRead(unnamed)) {
      instrumentation.redefineModule(
          module, Set.of(unnamed), Map.of(), Map.of(), Set.of(), Map.of());
    }
  }

  private void defineWithSupertypes(
      String name, Map<String, byte[]> pending, @Nullable ClassLoader loader)
      throws ReflectiveOperationException {
    byte[] classFile = pending.remove(name);
    if (classFile != null) {
      ClassReader reader = new ClassReader(classFile);
      defineWithSupertypes(reader.getSuperName(), pending, loader);
      for (String interfaceName : reader.getInterfaces()) {
        defineWithSupertypes(interfaceName, pending, loader);
      }
      defineClass(name, classFile, loader);
    }
  }
}
