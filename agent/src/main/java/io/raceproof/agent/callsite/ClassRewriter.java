package io.raceproof.agent.callsite;

import io.raceproof.protocol.codec.Hashing;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Applies {@link CallRewriter} to one class. Method references go through {@link ReferenceLinker}.
 * Used once.
 */
final class ClassRewriter extends ClassVisitor {
  private static final String LINKER = Type.getInternalName(ReferenceLinker.class);

  private final CallResolver resolver;
  private final String owner;

  private ClassRewriter(ClassReader reader, ClassWriter writer, CallResolver resolver) {
    super(Opcodes.ASM9, writer);
    this.resolver = resolver;
    owner = reader.getClassName();
  }

  static byte[] rewriteClass(ClassReader reader, CallResolver resolver) {
    ClassWriter writer = new ClassWriter(reader, 0);
    reader.accept(new ClassRewriter(reader, writer, resolver), 0);
    return writer.toByteArray();
  }

  @Override
  public MethodVisitor visitMethod(
      int access,
      String name,
      String descriptor,
      @Nullable String signature,
      String @Nullable [] exceptions) {
    // The number in lambda$handle$3 changes when another lambda is added.
    String stableName =
        name.startsWith("lambda$") ? name.substring(0, name.lastIndexOf('$')) : name;
    int callerHash = (int) Hashing.hashText(owner.replace('/', '.') + "." + stableName);
    CallResolver methodResolver =
        resolver.narrowToMethod(owner, name, descriptor, (access & Opcodes.ACC_BRIDGE) != 0);
    MethodVisitor output = super.visitMethod(access, name, descriptor, signature, exceptions);
    // A private method may be the helper of an override, whose callers hand the element over.
    if ((access & (Opcodes.ACC_PRIVATE | Opcodes.ACC_SYNTHETIC)) == 0) {
      output = new SuperCallRewriter(output, methodResolver);
    }
    return new MethodVisitor(api, new CallRewriter(output, methodResolver, callerHash)) {
      @Override
      public void visitInvokeDynamicInsn(
          String method, String factoryDescriptor, Handle bootstrap, Object... arguments) {
        Handle linker = bootstrap;
        // Serializable lambdas use altMetafactory, and must keep their target.
        if (bootstrap.getOwner().equals("java/lang/invoke/LambdaMetafactory")
            && bootstrap.getName().equals("metafactory")
            && arguments.length == 3
            && arguments[1] instanceof Handle target
            && CallRewriter.isRewritten(target, methodResolver)) {
          linker =
              new Handle(
                  Opcodes.H_INVOKESTATIC, LINKER, "linkReference", bootstrap.getDesc(), false);
        }
        super.visitInvokeDynamicInsn(method, factoryDescriptor, linker, arguments);
      }
    };
  }
}
