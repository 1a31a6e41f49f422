package io.raceproof.protocol.gate;

/**
 * Something that a run does outside its recorded operations, and that no store's state shows.
 *
 * @param target equal for the repetitions of one action, in any run
 */
public record SideEffect(Kind kind, String target) {
  /** Sent by ordinal. */
  public enum Kind {
    /**
     * An element is added to a collection or map that outlives the request. The target is its
     * field.
     */
    APPEND,
    /** A file is locked, or created only if absent. The target is its path. */
    FILE_LOCK,
    /** A request or connection belongs to no trace of the run, as when its client has no hook. */
    CALL,
    /** A database notifies its listeners. The target is the statement. */
    NOTIFICATION,
    /** A task is scheduled as a job of its own. The target is the job's name. */
    TIMER,
    /**
     * A transaction inserts a row and deletes it, as for a reader of its log. The target is the
     * table.
     */
    TRANSIENT_ROW,
    /** A file is opened for writing. The target is its directory. */
    FILE_WRITE
  }
}
