package io.raceproof.testsupport.suite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.raceproof.testsupport.suite.Job.Cost;
import io.raceproof.testsupport.suite.JobPool.Result;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import net.jqwik.api.Example;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobPoolTest {
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  @TempDir Path directory;

  @Test
  void jobsThatExceedTheCoreLimitTogetherRunInTurnLongestFirst() throws Exception {
    String script = "echo $0 >>events; sleep 0.1; echo $0 >>events";

    runJobs(
        createShellJob("short", new Cost(1, 2), script),
        createShellJob("oversized", new Cost(2, 9), script),
        createShellJob("long", new Cost(3, 2), script));

    assertThat(Files.readAllLines(directory.resolve("events")))
        .containsExactly("long", "long", "oversized", "oversized", "short", "short");
  }

  @Test
  void jobsWithinTheCoreLimitRunTogether() throws Exception {
    String script =
        "touch $0; timeout 60 sh -c 'until [ -e first -a -e second ]; do sleep 0.01; done'";

    assertThat(
            runJobs(
                createShellJob("first", new Cost(1, 2), script),
                createShellJob("second", new Cost(1, 1), script)))
        .extracting(Result::passed)
        .containsExactly(true, true);
  }

  @Test
  void failedJobPrintsItsLogAndStopsNoOther() throws Exception {
    assertThat(
            runJobs(
                createShellJob("failing", new Cost(2, 3), "echo the cause; exit 1"),
                createShellJob("passing", new Cost(1, 3), "true")))
        .extracting(Result::passed)
        .containsExactly(false, true);
    assertThat(output.toString(UTF_8)).contains("the cause");
  }

  @Test
  void noJobStartsInPlaceOfAStoppedOne() throws Exception {
    JobPool pool = createPool();
    List<Job> jobs =
        List.of(
            createShellJob("first", new Cost(2, 3), "touch $0; exec sleep 600"),
            createShellJob("second", new Cost(1, 3), "touch $0"));
    Thread stopper =
        new Thread(
            () -> {
              await().forever().until(() -> Files.exists(directory.resolve("first")));
              pool.stopJobs();
            });
    stopper.start();

    assertThatThrownBy(() -> pool.runJobs(jobs)).isInstanceOf(CancellationException.class);
    assertThat(directory.resolve("second")).doesNotExist();
  }

  @Test
  void countsTheSelectedTestsOfBothEngines() throws Exception {
    List<String> classNames = List.of(Methods.class.getName(), Examples.class.getName());
    List<String> excludedScopes =
        List.of(
            Methods.class.getName() + "#fails",
            Methods.class.getName() + "#exits",
            Examples.class.getName() + "#fails");

    Result result = runTests(new Selection(classNames, "", excludedScopes));

    assertThat(result.counts()).isEqualTo(new TestCounts(3, 0, 1));
    assertThat(result.passed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"Methods#fails", "Methods#exits", "Examples#fails", "FailingSetup", "Absent"})
  void everyKindOfFailureFailsTheJob(String nestedScope) throws Exception {
    String scope = JobPoolTest.class.getName() + "$" + nestedScope;

    Result result =
        runTests(new Selection(List.of(scope.replaceFirst("#.*", "")), scope, List.of()));

    assertThat(result.passed()).isFalse();
  }

  private Result runTests(Selection selection) throws Exception {
    Path countsFile = directory.resolve("counts");
    String classPath = System.getProperty("java.class.path");
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/java",
                "-XX:TieredStopAtLevel=1",
                "-Draceproof.test.class.path=" + classPath,
                "-cp",
                classPath,
                TestJvm.class.getName(),
                countsFile.toString()));
    command.addAll(selection.toArguments());
    return runJobs(new Job("tests", new Cost(1, 1), directory, command, Optional.of(countsFile)))
        .get(0);
  }

  private Job createShellJob(String name, Cost cost, String script) {
    return new Job(name, cost, directory, List.of("sh", "-c", script, name), Optional.empty());
  }

  private List<Result> runJobs(Job... jobs) throws Exception {
    return createPool().runJobs(List.of(jobs));
  }

  private JobPool createPool() {
    return new JobPool(3, Map.of(), directory, new PrintStream(output, true, UTF_8));
  }

  static class Methods {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void passes(int number) {
      assertThat(number).isPositive();
    }

    @Test
    void aborts() {
      assumeTrue(false);
    }

    @Test
    void fails() {
      throw new AssertionError("expected");
    }

    @Test
    void exits() {
      System.exit(0);
    }
  }

  static class Examples {
    @Example
    boolean passes() {
      return true;
    }

    @Example
    boolean fails() {
      return false;
    }
  }

  static class FailingSetup {
    @BeforeAll
    static void failSetup() {
      throw new IllegalStateException("expected");
    }

    @Test
    void neverRuns() {}
  }
}
