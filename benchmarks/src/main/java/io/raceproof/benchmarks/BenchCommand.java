package io.raceproof.benchmarks;

import io.raceproof.benchmarks.agent.AgentCommand;
import io.raceproof.benchmarks.agent.OperatorsCommand;
import io.raceproof.benchmarks.agent.SafetyCommand;
import io.raceproof.benchmarks.agent.StacksCommand;
import io.raceproof.benchmarks.burst.BurstCommand;
import io.raceproof.benchmarks.clocks.ClocksCommand;
import io.raceproof.benchmarks.hotkey.HotKeyCommand;
import io.raceproof.benchmarks.ingest.IngestCommand;
import io.raceproof.benchmarks.overload.FailoverCommand;
import io.raceproof.benchmarks.overload.OverloadCommand;
import io.raceproof.benchmarks.queue.LeaderCommand;
import io.raceproof.benchmarks.queue.QueueCommand;
import io.raceproof.benchmarks.sandbox.SandboxCommand;
import java.io.IOException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/bench}. A subcommand exits with 1 on a wrong answer. */
@Command(
    name = "bench",
    description = "Runs a benchmark and checks its answers.",
    subcommands = {
      IngestCommand.class,
      OverloadCommand.class,
      FailoverCommand.class,
      AgentCommand.class,
      StacksCommand.class,
      SafetyCommand.class,
      OperatorsCommand.class,
      HotKeyCommand.class,
      SandboxCommand.class,
      BurstCommand.class,
      QueueCommand.class,
      LeaderCommand.class,
      ClocksCommand.class,
    })
public final class BenchCommand {
  @Option(
      names = "--help",
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  private BenchCommand() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new BenchCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler(
                (exception, command, parsed) -> {
                  if (!(exception instanceof IllegalArgumentException
                      || exception instanceof IOException)) {
                    throw exception;
                  }
                  command.getErr().println("bench: " + exception.getMessage());
                  return exception instanceof IOException
                      ? CommandLine.ExitCode.SOFTWARE
                      : CommandLine.ExitCode.USAGE;
                })
            .execute(arguments));
  }
}
