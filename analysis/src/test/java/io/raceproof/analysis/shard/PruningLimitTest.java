package io.raceproof.analysis.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.analysis.shard.AccessHistory.Request;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Witness;
import io.raceproof.testsupport.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest
  @CsvSource({"256, 0", "257, 1"})
  void scanPastTheCodePathLimitIsIncomplete(int readerCount, int expectedCount) {
    for (long site = 1; site <= readerCount; site++) {
      history
          .startRequest(1, 0)
          .addAccess(100 + site, AccessType.READ, site, ValueSummary.ABSENT, ValueSummary.ABSENT);
    }
    history.startRequest(1, 0).addWrite(500, 1);

    assertThat(listLimitDetails())
        .hasSize(expectedCount)
        .allMatch(detail -> detail.contains("256 code paths"));
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 0"})
  void longTraceIsIncompleteOnlyIfItHasConcurrentAccesses(boolean forked, int expectedCount) {
    Request root = history.startRequest(1, 0);
    (forked ? root.forkBranch() : root).addRead(1, 5);
    Request loop = forked ? root.forkBranch() : root;
    for (long millis = 2; millis < 60; millis++) {
      loop.addRead(millis, 5);
    }
    loop.addWrite(60, 4);

    assertThat(listLimitDetails())
        .hasSize(expectedCount)
        .allMatch(detail -> detail.contains("24 accesses"));
  }

  @Test
  void olderPartnerWithAnotherValueKindIsKept() {
    Request writer = history.startRequest(1, 0);
    Request readerOfZero = history.startRequest(1, 0);
    readerOfZero.addRead(1, 0);
    for (long millis = 10; millis < 15; millis++) {
      history.startRequest(1, 0).addRead(millis, 50);
    }
    writer.addWrite(100, 7);

    assertThat(history.runShard())
        .anyMatch(witness -> witness.first().traceId() == readerOfZero.traceId);
  }

  @Test
  @KnownBug("code-path-limit")
  void keyWithOver256ReadersIsComplete() {
    scanPastTheCodePathLimitIsIncomplete(257, 0);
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
