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
 * @param firstTerm the term of entry 0, which identifies the log's history; 0 if it is unknown
 * @param voters the group according to this controller's log
 */
public record VoterStatus(
    String id,
    boolean recovered,
    boolean leader,
    long term,
    long firstTerm,
    LogPosition lastEntry,
    List<Voter> voters) {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  static VoterStatus fetchStatus(PeerTransport transport, String address) throws IOException {
    return Json.decodeValue(
        transport.sendRequest(address, PeerMethod.GET_VOTER_STATUS, new byte[0], REQUEST_TIMEOUT),
        VoterStatus.class);
  }

  /**
   * Whether this log shares no entry with that of {@code peer}, and the group will continue the
   * peer's. A log with a committed entry never yields to another of its own history.
   */
  boolean yieldsToHistoryOf(VoterStatus peer) {
    return !lastEntry.equals(LogPosition.EMPTY)
        && !peer.lastEntry.equals(LogPosition.EMPTY)
        && (peer.leader || lastEntry.isBehind(peer.lastEntry))
        && ((firstTerm != 0 && peer.firstTerm != 0 && firstTerm != peer.firstTerm)
            || lastEntry.term() < peer.firstTerm
            || peer.lastEntry.term() < firstTerm);
  }
}
