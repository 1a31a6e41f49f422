package io.raceproof.controller.raft;

/** The requests that controllers send to each other. */
public enum PeerMethod {
  REQUEST_VOTE,
  APPEND_ENTRIES,
  INSTALL_SNAPSHOT,
  START_ELECTION,
  GET_VOTER_STATUS,
  PROBE_LINK,
  CHECK_SNAPSHOT,
  GET_FORMAT_VERSION,
  MERGE_RECORDS,
  MEASURE_CPU,
  STORE_BLOB,
  READ_BLOB,
  SELECT_STORED_BLOBS,
  SELECT_UNREFERENCED_BLOBS,
  REPAIR_BLOBS,
  READ_BLOBS;

  public boolean isBlobMethod() {
    return compareTo(STORE_BLOB) >= 0;
  }
}
