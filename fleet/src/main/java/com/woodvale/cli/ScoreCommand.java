package com.woodvale.cli;

import com.woodvale.harness.AuditExchange;
import com.woodvale.harness.DataDirectory;
import com.woodvale.harness.RaceproofCli;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "score",
    description =
        "Score a cluster's findings against the audits of all hosts. The fleet must still be running.")
final class ScoreCommand implements Callable<Integer> {
  @Mixin DirectoryOption data = new DirectoryOption();
  @Mixin ScoreOptions score = new ScoreOptions();

  @Option(
      names = "--api",
      required = true,
      paramLabel = "URL",
      description = "The API of any node.")
  String api = "";

  @Override
  public Integer call() {
    DataDirectory directory = data.getDirectory();
    new AuditExchange(directory.readTopology()).downloadAudits(directory);
    return score.printScore(new RaceproofCli(), api, directory);
  }
}
