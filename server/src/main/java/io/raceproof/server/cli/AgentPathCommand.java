package io.raceproof.server.cli;

import io.raceproof.server.local.Installation;
import picocli.CommandLine.Command;

@Command(name = "agent-path", description = "Prints the path of the agent jar, for -javaagent.")
final class AgentPathCommand implements Runnable {
  @Override
  public void run() {
    Terminal.printText(Installation.getCurrent().getAgentJar().toString());
  }
}
