package io.raceproof.protocol.gate;

import io.raceproof.protocol.codec.FormatException;

/**
 * What a sandbox tells the agent of a process that it starts, in {@link #VARIABLE}.
 *
 * @param gatePort the loopback port of the host's end of the {@link GateConnection}
 * @param bindAddress a loopback address that no other process of the sandbox uses
 * @param keepPorts whether the ports that the service asks for are free on {@code bindAddress}
 */
public record ReplayEnvironment(
    int gatePort, long processKey, String bindAddress, boolean keepPorts) {
  /** The environment variable that selects replay mode. */
  public static final String VARIABLE = "RACEPROOF_REPLAY";

  /**
   * Gives a replayed request its recorded endpoint, in which production's agent took a word for an
   * id.
   */
  public static final String ENDPOINT_HEADER_NAME = "raceproof-endpoint";

  /** The router's status for a call that must time out. The agent turns it into an exception. */
  public static final int TIMEOUT_STATUS = 597;

  /** Admits a job run that only polls for deliveries. Its polls carry this trace id. */
  public static final long CONSUMER_JOB_TRACE_ID = -1;

  /** Answers the gate of a subscriber's message that must not reach its handler. */
  public static final long DISCARDED_TRACE_ID = -2;

  /** Parses the result of {@link #format()}. */
  public static ReplayEnvironment parse(String text) {
    String[] parts = text.split(",", -1);
    if (parts.length != 4) {
      throw new FormatException(VARIABLE + " is reserved for sandboxes, found '" + text + "'");
    }
    return new ReplayEnvironment(
        Integer.parseInt(parts[0]),
        Long.parseLong(parts[1]),
        parts[2],
        Boolean.parseBoolean(parts[3]));
  }

  public String format() {
    return gatePort + "," + processKey + "," + bindAddress + "," + keepPorts;
  }
}
