package io.raceproof.controller.raft;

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
    List<Voter> voters) {}
