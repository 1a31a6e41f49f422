package com.woodvale.cli;

import com.woodvale.harness.FleetRun;
import com.woodvale.plan.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that plan and run a whole fleet on this machine. */
final class LocalRunOptions {
  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Directory for catalogs, audit and logs. It is kept. Default: a temporary one.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--keep-data",
      description = "Keep the temporary data directory. A failed run always does.")
  boolean keepsData;

  @Option(
      names = "--keep-running",
      description = "Leave every process running until the stop command.")
  boolean keepsRunning;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "Added to each service JVM. Repeatable.")
  List<String> jvmOptions = new ArrayList<>();

  /** The part of a command that follows planning. It returns the exit status. */
  interface Body {
    int execute(FleetRun run) throws IOException;
  }

  int executeRun(Topology topology, Body body) throws IOException {
    FleetRun run = FleetRun.open(dataDirectory);
    if (keepsData) {
      run.keepData();
    }
    int exitStatus = 1;
    try {
      run.directory().writePlan(topology);
      exitStatus = body.execute(run);
      if (keepsRunning) {
        run.keepRunning();
      }
      return exitStatus;
    } finally {
      if (exitStatus != 0) {
        run.keepData();
      }
    }
  }
}
