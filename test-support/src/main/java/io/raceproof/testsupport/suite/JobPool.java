package io.raceproof.testsupport.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Runs jobs, the longest first, while their cores add up to at most a limit. A job that needs more
 * than the limit runs alone. Only {@link #stopJobs} is thread-safe.
 */
final class JobPool {
  record Result(Job job, boolean passed, TestCounts counts, long seconds) {}

  private record RunningJob(Job job, Process process, long startNanos) {}

  private final int coreLimit;
  private final Map<String, String> environment;
  private final Path logDirectory;
  private final PrintStream output;
  private final BlockingQueue<RunningJob> exitedJobs = new LinkedBlockingQueue<>();
  private final List<Process> processes = new ArrayList<>();
  private boolean stopped;

  JobPool(int coreLimit, Map<String, String> environment, Path logDirectory, PrintStream output) {
    this.coreLimit = coreLimit;
    this.environment = environment;
    this.logDirectory = logDirectory;
    this.output = output;
  }

  /** Runs all {@code jobs}, even after a failure, and returns their results in order of exit. */
  List<Result> runJobs(List<Job> jobs) throws IOException, InterruptedException {
    List<Job> sortedJobs =
        jobs.stream().sorted(Comparator.comparingInt(job -> -job.cost().seconds())).toList();
    List<Result> results = new ArrayList<>();
    int nextIndex = 0;
    int freeCoreCount = coreLimit;
    while (results.size() < jobs.size()) {
      if (nextIndex < jobs.size() && getCoreCount(sortedJobs.get(nextIndex)) <= freeCoreCount) {
        Job job = sortedJobs.get(nextIndex++);
        freeCoreCount -= getCoreCount(job);
        startJob(job);
      } else {
        Result result = readResult(exitedJobs.take());
        freeCoreCount += getCoreCount(result.job());
        results.add(result);
        printResult(result, results.size(), jobs.size());
      }
    }
    return results;
  }

  /** Terminates the running jobs with their descendants. No job starts afterwards. */
  synchronized void stopJobs() {
    stopped = true;
    for (Process process : processes) {
      if (process.isAlive()) {
        process.descendants().forEach(ProcessHandle::destroy);
        process.destroy();
      }
    }
  }

  Path getLogFile(Job job) {
    return logDirectory.resolve(Job.toFileName(job.name(), "log"));
  }

  private int getCoreCount(Job job) {
    return Math.min(job.cost().coreCount(), coreLimit);
  }

  private synchronized void startJob(Job job) throws IOException {
    if (stopped) {
      throw new CancellationException("stopped before " + job.name());
    }
    if (job.countsFile().isPresent()) {
      Files.deleteIfExists(job.countsFile().get());
    }
    ProcessBuilder builder =
        new ProcessBuilder(job.command())
            .directory(job.directory().toFile())
            .redirectErrorStream(true)
            .redirectOutput(getLogFile(job).toFile());
    builder.environment().putAll(environment);
    RunningJob running = new RunningJob(job, builder.start(), System.nanoTime());
    processes.add(running.process());
    running.process().getOutputStream().close();
    var unused = running.process().onExit().thenRun(() -> exitedJobs.add(running));
  }

  private static Result readResult(RunningJob exited) throws IOException {
    Optional<Path> countsFile = exited.job().countsFile();
    boolean hasCounts = countsFile.filter(Files::exists).isPresent();
    TestCounts counts =
        hasCounts ? TestCounts.parseLine(Files.readString(countsFile.get())) : TestCounts.NONE;
    return new Result(
        exited.job(),
        exited.process().exitValue() == 0
            && hasCounts == countsFile.isPresent()
            && counts.failed() == 0,
        counts,
        Math.round((System.nanoTime() - exited.startNanos()) / 1e9));
  }

  private void printResult(Result result, int finishedCount, int jobCount) throws IOException {
    if (!result.passed()) {
      output.println(new String(Files.readAllBytes(getLogFile(result.job())), UTF_8));
    }
    output.printf(
        "[%3d/%d] %-6s %4d s  %s%s%n",
        finishedCount,
        jobCount,
        result.passed() ? "ok" : "FAILED",
        result.seconds(),
        result.job().name(),
        result.counts().equals(TestCounts.NONE) ? "" : " (" + result.counts() + ")");
  }
}
