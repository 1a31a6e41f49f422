package io.raceproof.controller.leader;

import io.raceproof.controller.state.Roster;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.protocol.witness.MissingEvidence;
import java.util.List;
import java.util.stream.Collectors;

/** Describes missing evidence by its cause, emitter and sequence range. */
final class MissingEvidenceText {
  private static final int MAX_DESCRIPTIONS = 5;

  private MissingEvidenceText() {}

  static String describeAll(Roster roster, List<MissingEvidence> evidence) {
    List<String> descriptions =
        evidence.stream()
            .sorted(MissingEvidence.DISPLAY_ORDER)
            .map(missing -> describeEvidence(roster, missing))
            .distinct()
            .toList();
    int omittedCount = descriptions.size() - MAX_DESCRIPTIONS;
    return descriptions.stream().limit(MAX_DESCRIPTIONS).collect(Collectors.joining("; "))
        + (omittedCount > 0 ? "; and " + omittedCount + " more" : "");
  }

  static String describeEvidence(Roster roster, MissingEvidence evidence) {
    StringBuilder text = new StringBuilder(Json.formatEnum(evidence.cause()).replace('_', ' '));
    if (evidence.emitterId() != 0) {
      text.append(": emitter ").append(EmitterStatus.formatId(evidence.emitterId()));
      roster
          .findEntry(evidence.emitterId())
          .map(entry -> entry.registration().origin())
          .ifPresent(
              origin ->
                  text.append(" of ")
                      .append(origin.service())
                      .append(" on ")
                      .append(origin.instanceId()));
    }
    if (evidence.firstSequence() >= 0) {
      text.append(", sequence ")
          .append(evidence.firstSequence())
          .append(evidence.lastSequence() < 0 ? " and later" : "-" + evidence.lastSequence());
    }
    return evidence.detail().isEmpty() ? text.toString() : text + " (" + evidence.detail() + ")";
  }
}
