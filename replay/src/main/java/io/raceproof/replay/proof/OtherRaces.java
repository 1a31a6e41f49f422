package io.raceproof.replay.proof;

import io.raceproof.oracle.Judgment;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.stores.api.StoreDrivers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the harms of a second race between a plan's actors, which has a witness of its own.
 * Confirming a check on one key by such a harm would hide a second bug in the same handler.
 *
 * @param rerunProof the report that the plan repeats; null for a first proof
 */
record OtherRaces(ReplayPlan plan, @Nullable Proof rerunProof) {
  boolean contains(Judgment.Anomalous harmful) {
    List<String> keys = harmful.diagnosis().resources();
    // A stale check names the checked key first, and then the keys that its actor went on to write.
    List<String> ownKeys =
        harmful.diagnosis().harm() == Harm.STALE_CHECK && plan.isWrittenByAll(keys.get(0))
            ? keys.subList(0, 1)
            : keys;
    return plan.isCheckThenAct()
        && ownKeys.stream().noneMatch(plan::isContested)
        && ownKeys.stream().anyMatch(plan::hasRecordedConflict)
        && (rerunProof == null || isSeparateFrom(rerunProof, harmful));
  }

  /**
   * A new build may check another key than the reported one. Its harm is then the report's own if
   * the same data or effect goes wrong, and has no witness if production never read that key.
   */
  private boolean isSeparateFrom(Proof report, Judgment.Anomalous harmful) {
    Certificate reported = report.certificate();
    List<String> reportedLocations = reported == null ? List.of() : listLocations(reported);
    return reported != null
        && plan.hasRecordedRead(harmful.diagnosis().resources().get(0))
        && listLocations(harmful.certificate()).stream().noneMatch(reportedLocations::contains);
  }

  private List<String> listLocations(Certificate certificate) {
    return certificate.differences().stream()
        .filter(difference -> difference.kind() != Certificate.Difference.Kind.RESPONSE)
        .map(
            difference ->
                difference.kind() == Certificate.Difference.Kind.EFFECT
                    ? KeyPattern.inferPattern(difference.name().replaceFirst(" [^/]*", " "))
                    : StoreDrivers.getPattern(
                        new Resource(plan.contested().store(), difference.name(), "")))
        .toList();
  }
}
