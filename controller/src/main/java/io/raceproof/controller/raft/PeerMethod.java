package io.raceproof.controller.raft;

/** The requests that controllers send to each other. */
public enum PeerMethod {
  REQUEST_VOTE,
  APPEND_ENTRIES,
  INSTALL_SNAPSHOT,
  START_ELECTION,
  GET_VOTER_STATUS
}
