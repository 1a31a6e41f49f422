package io.raceproof.testsupport.suite;

import io.raceproof.testsupport.suite.Job.Cost;
import io.raceproof.testsupport.suite.JobPool.Result;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Runs the linters and every module's tests. Its class path is added to that of each test JVM. */
public final class Suite {
  private static final Cost DEFAULT_UNIT_COST = new Cost(20, 2);
  private static final Cost DEFAULT_INTEGRATION_COST = new Cost(60, 3);

  private final Path root;
  private final Path logDirectory;
  private final Map<String, Cost> costs = new HashMap<>();

  private Suite(Path root, Path logDirectory) throws IOException {
    this.root = root;
    this.logDirectory = logDirectory;
    for (String line : Files.readAllLines(root.resolve("test-support/costs.tsv"))) {
      if (!line.isBlank() && !line.startsWith("#")) {
        String[] fields = line.split("\t", -1);
        costs.put(fields[2], new Cost(Integer.parseInt(fields[0]), Integer.parseInt(fields[1])));
      }
    }
  }

  /** Arguments: the repository's root, the directory for logs, and the number of cores to use. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Suite suite = new Suite(Path.of(arguments[0]), Path.of(arguments[1]));
    System.exit(suite.runJobs(Integer.parseInt(arguments[2])) ? 0 : 1);
  }

  /** Returns whether all jobs passed. */
  private boolean runJobs(int coreLimit) throws IOException, InterruptedException {
    // Tests inherit this variable from Maven too.
    Map<String, String> environment = Map.of("MAVEN_PROJECTBASEDIR", root.toString());
    JobPool pool = new JobPool(coreLimit, environment, logDirectory, System.out);
    Runtime.getRuntime().addShutdownHook(new Thread(pool::stopJobs));
    List<Result> results = pool.runJobs(listJobs());
    System.out.println(
        "Tests: " + results.stream().map(Result::counts).reduce(TestCounts.NONE, TestCounts::plus));
    List<Job> failedJobs =
        results.stream().filter(result -> !result.passed()).map(Result::job).toList();
    failedJobs.forEach(job -> System.out.println("FAILED: see " + pool.getLogFile(job)));
    return failedJobs.isEmpty();
  }

  private List<Job> listJobs() throws IOException {
    List<Job> jobs = new ArrayList<>();
    for (String script : List.of("bin/lint-modules", "bin/lint-programs")) {
      Cost cost = costs.getOrDefault(script, DEFAULT_INTEGRATION_COST);
      jobs.add(
          new Job(script, cost, root, List.of(root.resolve(script).toString()), Optional.empty()));
    }
    for (BuiltModule module : BuiltModule.listModules(root)) {
      for (var entry :
          ModulePlanner.divideTests(module.listTestClasses(), costs.keySet()).entrySet()) {
        String name = entry.getKey().isEmpty() ? module.name() : entry.getKey();
        jobs.add(createTestJob(name, module, entry.getValue()));
      }
    }
    if (jobs.stream().map(job -> Job.toFileName(job.name(), "log")).distinct().count()
        < jobs.size()) {
      throw new IllegalStateException("two modules have test classes with the same qualified name");
    }
    return jobs;
  }

  private Job createTestJob(String name, BuiltModule module, Selection selection)
      throws IOException {
    boolean isIntegrationTest = ModulePlanner.isIntegrationTest(selection.classNames().get(0));
    String classPath = module.getClassPath(isIntegrationTest);
    Path countsFile = logDirectory.resolve(Job.toFileName(name, "counts"));
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "@" + root.resolve("test-support/jvm.options"),
                "-ea",
                "-Draceproof.root=" + root,
                "-Draceproof.test.class.path=" + classPath,
                "-cp",
                classPath + File.pathSeparator + System.getProperty("java.class.path"),
                TestJvm.class.getName(),
                countsFile.toString()));
    command.addAll(selection.toArguments());
    Cost defaultCost = isIntegrationTest ? DEFAULT_INTEGRATION_COST : DEFAULT_UNIT_COST;
    return new Job(
        name,
        costs.getOrDefault(name, defaultCost),
        module.directory(),
        command,
        Optional.of(countsFile));
  }
}
