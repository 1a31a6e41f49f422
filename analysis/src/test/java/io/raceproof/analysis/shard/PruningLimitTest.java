package io.raceproof.analysis.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.analysis.shard.AccessHistory.Request;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Witness;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Below each limit every class has a witness, and past it a witness is incomplete. */
class PruningLimitTest {
  private final AccessHistory history = new AccessHistory(64 << 20);

  @ParameterizedTest
  @ValueSource(ints = {100, 1024})
  void everyClassOfASignatureHasAWitness(int classCount) {
    addConflictPerLock(classCount);

    assertThat(history.runShard().stream().map(Witness::classId).distinct()).hasSize(classCount);
    assertThat(listLimitDetails()).isEmpty();
  }

  @Test
  void classPastTheLimitIsSampledAndMakesItsSignatureIncomplete() {
    addConflictPerLock(1025);

    assertThat(history.runShard())
        .filteredOn(witness -> witness.keyHash() == 1025)
        .extracting(witness -> witness.missingEvidence().isEmpty())
        .containsExactlyInAnyOrder(true, false);
    assertThat(listLimitDetails()).singleElement().asString().contains("1024 classes");
    assertThat(history.occurrenceCount).isEqualTo(1025);
  }

  @Test
  void mergedSignatureOfManyWritersIsIncomplete() {
    for (long site = 1; site <= 12; site++) {
      history
          .startRequest(1, 0)
          .addAccess(site, AccessType.WRITE, site, ValueSummary.UNKNOWN, ValueSummary.ABSENT);
    }

    assertThat(listLimitDetails()).singleElement().asString().contains("10 sites");
  }

  private void addConflictPerLock(int lockCount) {
    for (int lock = 1; lock <= lockCount; lock++) {
      for (int offset = 1; offset <= 2; offset++) {
        Request request = history.startRequest(lock, lock);
        request.lockDigest = lock;
        request.addWrite((long) lock + offset, offset);
      }
    }
  }

  private List<String> listLimitDetails() {
    return history.runShard().stream()
        .flatMap(witness -> witness.missingEvidence().stream())
        .filter(evidence -> evidence.cause() == MissingEvidence.Cause.EVICTED)
        .map(MissingEvidence::detail)
        .distinct()
        .toList();
  }
}
