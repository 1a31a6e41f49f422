package io.raceproof.agent.comparison;

import io.raceproof.agent.site.CodeOwner;
import io.raceproof.agent.weave.MethodRewriter;
import io.raceproof.agent.weave.Weaver;
import java.lang.instrument.ClassFileTransformer;
import java.security.ProtectionDomain;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;

/**
 * Applies {@link TraversalScanner}, {@link ComparisonRewriter} and {@link CollectionRewriter} to
 * each application class. Thread-safe.
 */
public final class ComparisonTransformer implements ClassFileTransformer {
  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String internalName,
      @Nullable Class<?> redefined,
      @Nullable ProtectionDomain domain,
      byte[] classFile) {
    if (loader == null
        || internalName == null
        || !CodeOwner.isStableApplicationClass(internalName.replace('/', '.'))) {
      return null;
    }
    try {
      Weaver.checkAgentVisible(loader);
      return rewriteClass(classFile);
    } catch (ClassNotFoundException | RuntimeException hiddenAgentOrOversizedMethod) {
      return null;
    }
  }

  static byte[] rewriteClass(byte[] classFile) {
    ClassReader reader = new ClassReader(classFile);
    return MethodRewriter.rewriteClass(
        reader,
        (access, name, descriptor, output) ->
            name.equals("<clinit>")
                ? new CollectionRewriter(output)
                : new TraversalScanner(
                    new ComparisonRewriter(
                        reader.getClassName(),
                        access,
                        name,
                        descriptor,
                        new CollectionRewriter(output))));
  }
}
