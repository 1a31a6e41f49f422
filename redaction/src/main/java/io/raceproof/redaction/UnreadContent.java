package io.raceproof.redaction;

/**
 * What an entry has handled without redaction reading it, and which may name values of its other
 * events. A later constant implies the earlier ones.
 */
public enum UnreadContent {
  NONE,
  /** The request ended without a response, which might have issued a token. */
  ABSENT_RESPONSE,
  /** A part of a response, or of a call's request. */
  PART,
  /** A part of the entry's own request, from which any value may come. */
  REQUEST
}
