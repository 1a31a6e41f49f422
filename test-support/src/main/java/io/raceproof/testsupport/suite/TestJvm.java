package io.raceproof.testsupport.suite;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.TestDescriptor;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.TestSource;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * Runs one {@link Selection} and then writes its {@link TestCounts}. The file is missing if the JVM
 * exits early, whatever its exit status.
 */
public final class TestJvm implements TestExecutionListener {
  /** Tests may replace {@code System.out}. */
  private final PrintStream log = System.out;

  private final Map<TestIdentifier, Long> startNanos = new HashMap<>();
  private TestCounts counts = TestCounts.NONE;

  private TestJvm() {}

  /** Arguments: the file for the counts, then {@link Selection#toArguments}. */
  public static void main(String[] arguments) throws IOException {
    // Tests start services on this class path, which must be the module's alone.
    System.setProperty("java.class.path", System.getProperty("raceproof.test.class.path"));
    Selection selection = Selection.parseArguments(List.of(arguments).subList(1, arguments.length));
    PostDiscoveryFilter filter = test -> FilterResult.includedIf(isSelected(test, selection));
    TestJvm listener = new TestJvm();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(
                    selection.classNames().stream().map(DiscoverySelectors::selectClass).toList())
                .filters(filter)
                // Concurrent JVMs would overwrite each other's file of failed properties.
                .configurationParameter("jqwik.database", "")
                .build(),
            listener);
    Files.writeString(Path.of(arguments[0]), listener.getCounts().toString());
    // Tests may leave threads behind.
    System.exit(0);
  }

  private static boolean isSelected(TestDescriptor test, Selection selection) {
    return test.getSource().map(TestJvm::getName).map(selection::includesTest).orElse(true);
  }

  private static String getName(TestSource source) {
    if (source instanceof MethodSource method) {
      return method.getClassName() + "#" + method.getMethodName();
    }
    return source instanceof ClassSource type ? type.getClassName() : source.toString();
  }

  private synchronized TestCounts getCounts() {
    return counts;
  }

  @Override
  public synchronized void executionStarted(TestIdentifier test) {
    startNanos.put(test, System.nanoTime());
  }

  @Override
  public synchronized void executionSkipped(TestIdentifier test, String reason) {
    counts = counts.plus(new TestCounts(0, 0, 1));
    log.printf("SKIPPED %s: %s%n", describeTest(test), reason);
  }

  @Override
  public synchronized void executionFinished(TestIdentifier test, TestExecutionResult result) {
    long endNanos = System.nanoTime();
    double seconds = (endNanos - startNanos.getOrDefault(test, endNanos)) / 1e9;
    if (!test.isTest() && result.getStatus() == TestExecutionResult.Status.SUCCESSFUL) {
      return;
    }
    counts =
        counts.plus(
            switch (result.getStatus()) {
              case SUCCESSFUL -> new TestCounts(1, 0, 0);
              case FAILED -> new TestCounts(0, 1, 0);
              case ABORTED -> new TestCounts(0, 0, 1);
            });
    log.printf("%s %.1f s %s%n", result.getStatus(), seconds, describeTest(test));
    result.getThrowable().ifPresent(cause -> cause.printStackTrace(log));
  }

  private static String describeTest(TestIdentifier test) {
    return test.getSource().map(TestJvm::getName).orElse("") + " " + test.getDisplayName();
  }
}
