package io.raceproof.protocol.status;

import java.util.List;

/** Whether races in one service would be reported now. It is watched if it has no problem. */
public record ServiceCoverage(String service, int instanceCount, List<Problem> problems) {
  /** {@code instanceCount} is the number of running instances that {@code cause} affects. */
  public record Problem(Cause cause, int instanceCount) {}

  /** Why a service's races can go unreported. */
  public enum Cause {
    NO_AGENT(
        "No running instance has the agent attached",
        "start it with `raceproof run` or -javaagent"),
    KILL_SWITCH(
        "The kill switch has stopped recording",
        "delete the file that raceproof.kill.switch names"),
    SILENT("The agent has stopped reporting", "check its network, or retire it if it has ended"),
    NO_EVENTS(
        "The agent has recorded nothing yet",
        "send traffic, and check that its libraries are supported"),
    NO_CATALOG_ENTRY(
        "The catalog has no entry, so no race can be proven",
        "add one under `services:` in the configuration"),
    SAMPLING("Only some seconds are recorded", "add collectors"),
    DROPPING(
        "The agent's buffer is full, so it drops events", "check the collectors and the network"),
    AGENT_ERROR(
        "The agent has paused recording after an error", "see the service's standard error"),
    HOOK_DISABLED(
        "A library's version is not supported, so its operations are not recorded",
        "`raceproof doctor` names it");

    private final String description;
    private final String remedy;

    Cause(String description, String remedy) {
      this.description = description;
      this.remedy = remedy;
    }

    public String getDescription() {
      return description;
    }

    public String getRemedy() {
      return remedy;
    }
  }
}
