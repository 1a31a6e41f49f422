package io.raceproof.collector.candidate;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.analysis.window.SealAggregator;
import io.raceproof.analysis.window.WindowView;
import io.raceproof.collector.CollectorSettings;
import io.raceproof.collector.lookup.LookupResult;
import io.raceproof.collector.peer.LookupKey;
import io.raceproof.collector.simulation.TraceBuilder;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.cluster.WitnessOffer;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.RedactionKeyIds;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.protocol.witness.MissingEvidence;
import io.raceproof.protocol.witness.Signature;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CandidateAssemblyTest {
  private static final long REQUIRED_ID = 1;
  private static final long BULK_ID = 2;
  private static final MissingEvidence UNREAD =
      new MissingEvidence(MissingEvidence.Cause.PARTIAL_TRACE, 1, 5, 5, "past the size limit");

  @ParameterizedTest
  @CsvSource({"11, false", "0, false", "13, true"})
  void entriesWithTwoRedactionKeysAreIncomplete(int secondKeyId, boolean expectedIncomplete) {
    List<Event> entries = List.of(createEntry(1, 11), createEntry(2, secondKeyId));
    Witness witness =
        new Witness(
            Signature.of(0, 1, 2),
            0,
            Anomaly.NONE,
            0,
            entries.get(0).getId(),
            entries.get(1).getId(),
            List.of(),
            0,
            0);
    CandidateAssembly assembly =
        new CandidateAssembly(
            new WitnessOffer(witness, true, 1), CollectorSettings.DEFAULT, new ConsumerDirectory());
    assembly.addResult(assembly.listUncoveredKeys(List.of()), new LookupResult(entries, List.of()));
    SealAggregator seals = new SealAggregator(0);
    long nowMicros = 60_000_000;
    seals.confirmRoster(nowMicros);

    Candidate candidate =
        assembly.findCandidate(new WindowView(seals.snapshotCoverage(0, nowMicros).get(), 0));

    assertThat(candidate.missingEvidence())
        .hasSize(expectedIncomplete ? 1 : 0)
        .allMatch(evidence -> evidence.detail().contains("different redaction keys"));
    assertThat(candidate.traces())
        .flatMap(Trace::events)
        .map(RedactionKeyIds::getId)
        .containsOnly(RedactionKeyIds.NONE);
  }

  private static Event createEntry(long traceId, int keyId) {
    Origin origin = new Origin(traceId, "shop", "shop-" + traceId, "");
    return RedactionKeyIds.addId(
        new TraceBuilder(traceId, 0, "POST /subscribe")
            .createMessage(EventKind.ENTRY, new TraceBuilder.Step(origin, Label.of(0), 0, 0)),
        keyId);
  }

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
