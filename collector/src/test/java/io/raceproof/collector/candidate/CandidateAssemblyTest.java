package io.raceproof.collector.candidate;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.analysis.window.WindowView;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.collector.lookup.LookupResult;
import io.raceproof.collector.peer.LookupKey;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CandidateAssemblyTest {
  private static final long REQUIRED_ID = 1;
  private static final long BULK_ID = 2;
  private static final MissingEvidence UNREAD =
      new MissingEvidence(MissingEvidence.Cause.PARTIAL_TRACE, 1, 5, 5, "past the size limit");

  @Test
  void relatedTracePastTheLookupLimitIsOmittedWithoutMissingEvidence() {
    Witness witness =
        new Witness(
            Signature.of(0, 1, 2),
            0,
            Anomaly.NONE,
            0,
            new EventId(REQUIRED_ID, StepPath.of(1)),
            new EventId(REQUIRED_ID, StepPath.of(2)),
            List.of(BULK_ID),
            0,
            0);
    CandidateAssembly assembly =
        new CandidateAssembly(
            new WitnessOffer(witness, true, 1), CollectorSettings.DEFAULT, new ConsumerDirectory());

    List<LookupKey> searched = new ArrayList<>();
    for (List<LookupKey> keys = assembly.listUncoveredKeys(searched);
        !keys.isEmpty();
        keys = assembly.listUncoveredKeys(searched)) {
      boolean bulk = keys.stream().anyMatch(key -> key.id() == BULK_ID);
      if (assembly.addResult(
          keys, new LookupResult(List.of(), bulk ? List.of(UNREAD) : List.of()))) {
        searched.addAll(keys);
      }
    }

    assertThat(searched).map(LookupKey::id).containsExactly(REQUIRED_ID, BULK_ID);
    assertThat(assembly.findCandidate(WindowView.NONE).missingEvidence()).doesNotContain(UNREAD);
  }
}
