package io.raceproof.agent.weave;

import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/** Changes the code of a class's methods, and nothing else in the class. */
public interface MethodRewriter {
  /** Returns {@code output} itself to copy the method without parsing it. */
  MethodVisitor rewriteMethod(int access, String name, String descriptor, MethodVisitor output);

  /** Returns the rewritten class file. The rewriter must keep frames and stack sizes valid. */
  static byte[] rewriteClass(ClassReader reader, MethodRewriter rewriter) {
    ClassWriter writer = new ClassWriter(reader, 0);
    reader.accept(createVisitor(writer, rewriter), 0);
    return writer.toByteArray();
  }

  static ClassVisitor createVisitor(ClassVisitor output, MethodRewriter rewriter) {
    return new ClassVisitor(Opcodes.ASM9, output) {
      @Override
      public MethodVisitor visitMethod(
          int access,
          String name,
          String descriptor,
          @Nullable String signature,
          String @Nullable [] exceptions) {
        return rewriter.rewriteMethod(
            access,
            name,
            descriptor,
            super.visitMethod(access, name, descriptor, signature, exceptions));
      }
    };
  }
}
