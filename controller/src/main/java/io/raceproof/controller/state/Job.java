package io.raceproof.controller.state;

import io.raceproof.controller.blob.BlobId;
import io.raceproof.protocol.witness.ConflictHints;
import io.raceproof.protocol.witness.Witness;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A replay that has no verdict yet.
 *
 * @param groupId the id of the signature or, for a {@link Priority#RERUN}, of the report
 * @param processCount the number of processes in the traces, by which earlier releases schedule
 * @param contestedKey null for a rerun, and for a job from before format version 3
 * @param untested whether its class had no replay when it was queued
 */
public record Job(
    long id,
    String groupId,
    Priority priority,
    Witness witness,
    BlobId candidate,
    WitnessClass witnessClass,
    List<String> services,
    int processCount,
    Instant enqueuedAt,
    @Nullable String contestedKey,
    ConflictHints hints,
    boolean untested) {
  /** Collectors offer a class's newest witness, and keep it for at least twice this long. */
  private static final long EXPIRING_AGE_MILLIS = 30_000;

  /** Format 3 stored neither {@code hints} nor {@code untested}. */
  public Job {
    hints = Objects.requireNonNullElse(hints, ConflictHints.NONE);
    untested |= priority.isUntested();
  }

  /** Whether the class of {@code witness} has not recurred, so that a refusal may lose it. */
  public static boolean isExpiring(Witness witness, Instant now) {
    return now.toEpochMilli() - witness.endMicros() / 1000 >= EXPIRING_AGE_MILLIS;
  }

  /** Whether the job was admitted past the queue's limit, because its witness was expiring. */
  boolean isInOverflow() {
    return untested && isExpiring(witness, enqueuedAt);
  }

  /** Returns a job that replays this one's candidate again. */
  Job toRetry(long retryId, Instant at) {
    return new Job(
        retryId,
        groupId,
        witnessClass.isAnomalous() ? Priority.NEW_ANOMALY : Priority.NEW_CLASS,
        witness,
        candidate,
        witnessClass,
        services,
        processCount,
        at,
        contestedKey,
        hints,
        untested);
  }

  Job withGroupId(String replacement) {
    return withIds(id, replacement);
  }

  Job withIds(long newId, String newGroupId) {
    return new Job(
        newId,
        newGroupId,
        priority,
        witness,
        candidate,
        witnessClass,
        services,
        processCount,
        enqueuedAt,
        contestedKey,
        hints,
        untested);
  }
}
