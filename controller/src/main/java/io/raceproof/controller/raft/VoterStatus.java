package io.raceproof.controller.raft;

import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * One controller's Raft state, as a recovering peer and an operator see it.
 *
 * @param recovered whether the log is known to hold every entry that this voter acknowledged before
 *     its last start
 * @param voters the group according to this controller's log
 */
public record VoterStatus(
    String id,
    boolean recovered,
    boolean leader,
    long term,
    LogPosition lastEntry,
    List<Voter> voters) {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  static VoterStatus fetchStatus(PeerTransport transport, String address) throws IOException {
    return Json.decodeValue(
        transport.sendRequest(address, PeerMethod.GET_VOTER_STATUS, new byte[0], REQUEST_TIMEOUT),
        VoterStatus.class);
  }
}
