package io.raceproof.controller.leader;

import io.raceproof.controller.state.ClassHistory;
import io.raceproof.controller.state.ControllerState;
import io.raceproof.controller.state.SignatureHistory;
import io.raceproof.protocol.witness.SampleGroups;
import io.raceproof.protocol.witness.Witness;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The class that represents each of the {@link SampleGroups}: one that is replayed, queued or about
 * to be. A new leader learns of earlier ones as their classes are offered again. Callers hold the
 * state's lock.
 */
final class Representatives {
  private static final int MAX_GROUP_COUNT = 100_000;

  /** How long an accepted offer represents its groups without a job or a replay. */
  private static final Duration ASSEMBLY_TIMEOUT = Duration.ofSeconds(10);

  /** What a class has that no representative has. */
  enum Novelty {
    CODE,
    CALLER,
    /** Only its combination of callers or code paths. */
    COMBINATION
  }

  private record Representative(Witness witness, Instant acceptedAt) {}

  /** In access order, so that a group with recent offers is never evicted. */
  private final Map<Long, Representative> representativesByGroupId =
      new LinkedHashMap<>(16, 0.75f, true);

  Novelty findNovelty(ControllerState state, Witness witness, Instant now) {
    SampleGroups groups = witness.sampleGroups();
    if (groups == null || !areRepresented(state, groups.codeGroupIds(), witness, now)) {
      return Novelty.CODE;
    }
    return areRepresented(state, groups.callerGroupIds(), witness, now)
        ? Novelty.COMBINATION
        : Novelty.CALLER;
  }

  /**
   * Makes the accepted, queued or replayed class of {@code witness} represent its groups that have
   * no other.
   */
  void addWitness(ControllerState state, Witness witness, Instant now) {
    SampleGroups groups = witness.sampleGroups();
    if (groups == null) {
      return;
    }
    for (List<Long> groupIds : List.of(groups.codeGroupIds(), groups.callerGroupIds())) {
      for (long groupId : groupIds) {
        if (!isRepresented(state, groupId, witness, now)) {
          representativesByGroupId.put(groupId, new Representative(witness, now));
        }
      }
    }
    while (representativesByGroupId.size() > MAX_GROUP_COUNT) {
      representativesByGroupId.remove(representativesByGroupId.keySet().iterator().next());
    }
  }

  private boolean areRepresented(
      ControllerState state, List<Long> groupIds, Witness witness, Instant now) {
    return groupIds.stream().allMatch(groupId -> isRepresented(state, groupId, witness, now));
  }

  /** Whether a class other than that of {@code witness} represents the group. */
  private boolean isRepresented(ControllerState state, long groupId, Witness witness, Instant now) {
    Representative representative = representativesByGroupId.get(groupId);
    if (representative == null
        || ClassKey.of(representative.witness).equals(ClassKey.of(witness))) {
      return false;
    }
    if (now.isBefore(representative.acceptedAt.plus(ASSEMBLY_TIMEOUT))) {
      return true;
    }
    SignatureHistory history = state.getSignatures().getHistory(representative.witness.signature());
    ClassHistory classHistory = history.getClassHistory(representative.witness);
    return classHistory.replayCount() > 0
        || state.getJobs().countClassJobs(history.getId(), classHistory.witnessClass()) > 0;
  }
}
