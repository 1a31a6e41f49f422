package io.raceproof.faulttest.disk;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.none;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import java.io.File;
import java.io.FileDescriptor;
import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import net.bytebuddy.agent.builder.AgentBuilder;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.dynamic.ClassFileLocator;
import net.bytebuddy.dynamic.loading.ClassInjector;

/**
 * A Java agent for nodes under test, which reports their file channels' writes and fsyncs to a
 * {@link SimulatedDisk}.
 */
public final class DiskAgent {
  private DiskAgent() {}

  /** {@code nodeDirectory} is the root of a {@link NodeDisk}. */
  public static void premain(String nodeDirectory, Instrumentation instrumentation)
      throws IOException, ReflectiveOperationException {
    // A class literal would load the hooks in this class loader first.
    String hooksName = DiskAgent.class.getPackageName() + ".DiskHooks";
    ClassInjector.UsingInstrumentation.of(
            new File(nodeDirectory),
            ClassInjector.UsingInstrumentation.Target.BOOTSTRAP,
            instrumentation)
        .injectRaw(
            Map.of(
                hooksName,
                ClassFileLocator.ForClassLoader.ofSystemLoader().locate(hooksName).resolve()));
    SimulatedDisk.install(new NodeDisk(Path.of(nodeDirectory)));
    new AgentBuilder.Default()
        .disableClassFormatChanges()
        .with(AgentBuilder.RedefinitionStrategy.RETRANSFORMATION)
        .with(AgentBuilder.Listener.StreamWriting.toSystemError().withErrorsOnly())
        .ignore(none())
        .type(named("sun.nio.ch.FileChannelImpl"))
        .transform(
            (builder, type, loader, module, domain) ->
                builder
                    .visit(
                        Advice.to(Write.class)
                            .on(named("write").and(takesArguments(ByteBuffer.class))))
                    .visit(
                        Advice.to(PositionalWrite.class)
                            .on(named("write").and(takesArguments(ByteBuffer.class, long.class))))
                    .visit(
                        Advice.to(GatheringWrite.class)
                            .on(
                                named("write")
                                    .and(takesArguments(ByteBuffer[].class, int.class, int.class))))
                    .visit(
                        Advice.to(Sync.class)
                            .on(named("force").and(takesArguments(boolean.class)))))
        .installOn(instrumentation);
  }

  static final class Write {
    @Advice.OnMethodEnter
    static void enter(
        @Advice.This FileChannel channel,
        @Advice.FieldValue("fd") FileDescriptor descriptor,
        @Advice.Argument(0) ByteBuffer source)
        throws IOException {
      DiskHooks.installed.beginWrite(descriptor, channel.position(), source.remaining());
    }
  }

  static final class PositionalWrite {
    @Advice.OnMethodEnter
    static void enter(
        @Advice.FieldValue("fd") FileDescriptor descriptor,
        @Advice.Argument(0) ByteBuffer source,
        @Advice.Argument(1) long offset)
        throws IOException {
      DiskHooks.installed.beginWrite(descriptor, offset, source.remaining());
    }
  }

  static final class GatheringWrite {
    @Advice.OnMethodEnter
    static void enter(
        @Advice.This FileChannel channel,
        @Advice.FieldValue("fd") FileDescriptor descriptor,
        @Advice.Argument(0) ByteBuffer[] sources,
        @Advice.Argument(1) int firstIndex,
        @Advice.Argument(2) int count)
        throws IOException {
      long length = 0;
      for (int index = firstIndex; index < firstIndex + count; index++) {
        length += sources[index].remaining();
      }
      DiskHooks.installed.beginWrite(descriptor, channel.position(), length);
    }
  }

  static final class Sync {
    @Advice.OnMethodEnter
    static long enter(@Advice.FieldValue("fd") FileDescriptor descriptor) throws IOException {
      return DiskHooks.installed.beginSync(descriptor);
    }

    @Advice.OnMethodExit
    static void exit(
        @Advice.FieldValue("fd") FileDescriptor descriptor, @Advice.Enter long writeCount)
        throws IOException {
      DiskHooks.installed.endSync(descriptor, writeCount);
    }
  }
}
