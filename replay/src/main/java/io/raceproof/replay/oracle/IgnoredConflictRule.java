package io.raceproof.replay.oracle;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.ScheduleStep;
import io.raceproof.replay.run.RunStep;
import java.util.List;
import java.util.Optional;

/** A conditional write failed, and its request reported success without noticing. */
final class IgnoredConflictRule implements HarmRule {
  @Override
  public Optional<Judgment> evaluate(Comparison comparison) {
    MaskedRun suspect = comparison.suspect();
    List<MaskedRun> serialRuns = comparison.listSerialRuns();
    return HarmRule.selectMostSevere(
        suspect
            .streamAccesses()
            .filter(
                claim ->
                    claim.getType() == AccessType.FAILED_CLAIM
                        && comparison.roles().isOrderSensitive(suspect.maskKey(claim))
                        && serialRuns.stream()
                            .allMatch(
                                run -> run.streamWrites(claim.getActor()).anyMatch(claim::repeats)))
            .filter(
                claim ->
                    comparison
                        .findRun(List.of(claim.getActor()))
                        .filter(solo -> actsIdentically(suspect, solo, claim.getActor()))
                        .isPresent())
            .filter(
                claim ->
                    serialRuns.stream()
                        .allMatch(
                            run ->
                                comparison
                                    .streamBusinessDifferences(suspect, run)
                                    .anyMatch(cell -> suspect.coversCell(claim, cell))))
            .map(
                claim ->
                    comparison
                        .streamBusinessDifferences(suspect, serialRuns.get(0))
                        .filter(cell -> suspect.coversCell(claim, cell))
                        .findFirst()
                        .map(
                            cell -> {
                              DiagnosisBuilder diagnosis = new DiagnosisBuilder(comparison);
                              diagnosis.blameAccess(claim, ScheduleStep.Mark.LOST_WRITE);
                              return diagnosis.build(
                                  Harm.LOST_UPDATE,
                                  "An update to "
                                      + claim.getName()
                                      + " was lost: "
                                      + Phrases.describeCode(claim)
                                      + " ignored that its conditional write failed, so "
                                      + Phrases.describeEnding(cell, suspect, serialRuns));
                            })));
  }

  /**
   * Whether the actor sends the very same commands and responses in both runs, and answers a
   * mutating request.
   */
  private static boolean actsIdentically(MaskedRun suspect, MaskedRun solo, int actor) {
    return suspect.answersMutation(actor)
        && listOutput(suspect, actor).equals(listOutput(solo, actor));
  }

  private static List<String> listOutput(MaskedRun run, int actor) {
    return run.steps().stream()
        .filter(step -> step.actorIndex() == actor)
        .map(RunStep::event)
        .filter(event -> event.operation().protocol() != Protocol.RUNTIME)
        .map(
            event ->
                event.kind() == EventKind.ENTRY && Responses.isHttp(event.operation())
                    ? Responses.decodeResponse(event.operation())
                        .map(
                            response ->
                                response.status()
                                    + " "
                                    + Text.decodeBytes(response.body().content()))
                        .orElse("")
                    : event.kind() == EventKind.COMMAND
                        ? Text.decodeRequest(event)
                        : event.site().frames().toString())
        .map(run.mask()::maskText)
        .sorted()
        .toList();
  }
}
