package io.raceproof.sandbox.quiescence;

/** What a thread or a group of threads has done since it was last checked. */
enum Activity {
  /** It has been waiting all the time. */
  NONE,
  /** It has run, and waits again. */
  FINISHED,
  /** It can run now. */
  BUSY
}
